package strategy

import (
	"slices"

	"cleave/internal/base/fields"
	"cleave/internal/hot/shape"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Plain is what the plain program knows of a shape, which reads or updates one row of one table by a unique key. That program calls
// none of the session's mechanisms, so it is only for a statement that has nothing for them. See front/plain.go.
type Plain struct {
	Table   *catalog.Relation
	Watches bool // it may need marks

	// These are of an update.
	Key      []*catalog.Column
	Params   []int // that hold its values
	Literals bool  // some of those are constants in the client's text
}

// plainFields are all that such a plan may have. A statement that is a whole transaction in one store reads that store's time.
var plainFields = fields.Allow[analyze.Plan](
	"Kind", "Shape", "Params", "Path", "Version", "values", "Memo", "*Memo", "SeenToWrite",
	"Reads", "Writes", "MayWrite", "Changes", "Keys", "AfterTriggers", "Stored", "Sought",
	"Time.InText", "Time.Defaults", "Time.Stored", "Time.Spells", "Time.Keyword", "Time.Parses", "Time.Clock", "Time.Words",
	"State.Calls", "State.Volatile", "State.Sorted",
)

// PlainOf returns nil for a shape that needs the general program.
func PlainOf(st analyze.Statement, c *catalog.Catalog) *Plain {
	if !plainFields.Admits(st.Plan) || len(st.Reads) != 1 || slices.ContainsFunc(st.Keys, func(key *catalog.ForeignKey) bool { return key.StandIn }) {
		return nil
	}
	plain := &Plain{Table: st.Reads[0], Watches: RelatesTables(st.Plan)}
	if st.Kind == analyze.Select && len(st.Writes) == 0 && PointRead(st, c) {
		return plain
	}
	if st.Kind != analyze.Update || !slices.Equal(st.Writes, st.Reads) || len(st.Changes) != 1 || HasDeferrable(plain.Table) || removesParents(st.Changes[0]) {
		return nil
	}
	st.Converted = false
	sql, _ := st.Parameterized()
	update := shape.Recognize(sql, st.Plan, c)
	if update == nil || update.Table != plain.Table || update.ChangesKey {
		return nil
	}
	key, rows := update.Key()
	if len(rows) != 1 {
		return nil
	}
	plain.Key, plain.Params, plain.Literals = key, rows[0], slices.Max(rows[0]) >= st.Params
	return plain
}
