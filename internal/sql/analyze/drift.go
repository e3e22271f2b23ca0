package analyze

import "cleave/internal/sql/catalog"

// drifted notes a use of a relation that some store defines otherwise. What it reaches there is as unknown as dynamic SQL.
func (a *analysis) drifted(r *catalog.Relation, writes bool) {
	if r.Kind == catalog.View && !r.System {
		add(&a.plan.Stored, r.Name)
	}
	d := r.Drift
	if d == nil {
		return
	}
	add(&a.plan.Drifted, r)
	if writes && d.Code {
		a.opaque()
	}
	a.plan.Opaque = a.plan.Opaque || d.Rows
}
