package analyze

import "cleave/internal/sql/catalog"

// lockList is what a statement does with pg_locks. Only the first store's shows the application's advisory locks.
type lockList struct {
	read, hidden bool // hidden in a function or view
	keys         bool // it may ask which advisory locks are held
}

func (l *lockList) noteRelation(s scope, r *catalog.Relation) {
	if r.Name == "pg_locks" {
		l.read, l.hidden = true, l.hidden || !s.own || s.stored
		l.keys = l.keys || s.stored // its text is not known
	}
}

func (l *lockList) noteColumn(name string) { l.keys = l.keys || name == "objid" || name == "classid" }

// judgeLockList keeps such a statement out of the other stores. A plain query is evaluated in the first in any case.
func (a *analysis) judgeLockList() {
	p, l := a.plan, a.lockList
	plain := !l.hidden && p.Kind == Select && !p.MayWrite && !p.State.TableOID && len(p.Locks)+len(p.Sequences) == 0
	if l.read && l.keys && !plain && p.Kind != DDL && len(p.Reads)+len(p.Writes)+len(p.Locks)+len(p.Sequences) > 0 {
		a.needsFirstStore("the list of advisory locks")
	}
}
