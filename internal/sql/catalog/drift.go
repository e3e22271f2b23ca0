package catalog

// Drift is how DDL that bypassed the routers has made a relation or function differ from what the catalog says of it.
type Drift struct {
	OID      uint32
	Function bool   `json:",omitempty"` // the OID is a function's, whose code differs
	Type     string `json:",omitempty"` // in place of an OID: the name of a type whose definition differs

	// These compare the relation's owner with the first store.
	Columns []string `json:",omitempty"` // that only one has, or that hold other values
	Order   bool     `json:",omitempty"` // they stand in another order
	Rows    bool     `json:",omitempty"` // its rows come from elsewhere, are hidden by other policies, or have lost a key
	Code    bool     `json:",omitempty"` // a write to it runs other triggers, rules, defaults, checks or foreign keys

	RowType bool `json:",omitempty"` // some store has other columns
}

// linkDrift adds up what each store's survey has found.
func (l linker) linkDrift() {
	for _, found := range l.dump.Grouping.Drift {
		if found.Type != "" {
			l.DriftedTypes = append(l.DriftedTypes, found.Type)
		} else if f := l.functionByOID[found.OID]; found.Function && f != nil {
			f.Drifted = true
		} else if r := l.byOID[found.OID]; !found.Function && r != nil {
			if r.Drift == nil {
				r.Drift = &Drift{OID: r.OID}
			}
			d := r.Drift
			d.Columns, d.Rows, d.Code, d.RowType = append(d.Columns, found.Columns...), d.Rows || found.Rows, d.Code || found.Code, d.RowType || found.RowType
			d.Order = d.Order || found.Order
		}
	}
}
