package router

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"cleave/internal/cross/oidmap"
	"cleave/internal/hot"
	"cleave/internal/pg/wire"
)

// maxPlanVariants bounds what is kept for the statements of one plan whose texts differ even without their literals.
const maxPlanVariants = 32

// constraintsWait bounds the reading of a table's constraints, which queues behind a schema change.
const constraintsWait = 500 * time.Millisecond

var errUnprepared = errors.New("another session must prepare it")

// template is a statement that the hot-row path knows.
type template struct {
	*hot.Template
	declared    []uint32 // the parameter types that it came with
	prepared    atomic.Bool
	preparing   chan struct{} // a mutex
	description *description
}

// variants are the templates of one plan. Each new one makes a new list.
type variants []variant

type variant struct {
	sql      string
	declared []uint32
	*template
}

// recognize returns a statement's template, or nil, and the statement with its literals turned into parameters.
func (s *session) recognize(r *request) (*template, wire.Query) {
	known, _ := r.HotMemo.Load().(variants)
	if len(known) > 0 && known[0].template == nil {
		return nil, r.query
	}
	q, ok := parameterized(r)
	if !ok {
		return nil, q
	}
	for _, v := range known {
		if v.sql == q.SQL && slices.Equal(v.declared, q.ParamOIDs) {
			return v.template, q
		}
	}
	if len(known) >= maxPlanVariants {
		return nil, q
	}
	v := variant{sql: q.SQL, declared: q.ParamOIDs}
	if t := hot.Recognize(q.SQL, r.Plan, s.view.Catalog); t != nil {
		v.template = &template{Template: t, declared: q.ParamOIDs, preparing: make(chan struct{}, 1)}
	}
	r.HotMemo.Store(append(slices.Clip(known), v))
	return v.template, q
}

// awaitTemplate is prepareTemplate, and outwaits a schema change if that cannot be waiting for this session.
func (s *session) awaitTemplate(t *template) error {
	if t.prepared.Load() {
		return nil
	}
	err := s.prepareTemplate(t)
	for start := time.Now(); errors.Is(err, context.DeadlineExceeded) && s.holdsNothing() && s.pauseSince(start); {
		err = s.prepareTemplate(t)
	}
	return err
}

// prepareTemplate has a store describe the template, and writes its probe. Nothing in it changes afterwards.
func (s *session) prepareTemplate(t *template) error {
	// In a rush, all who gave up here would queue for the hot row itself.
	select {
	case t.preparing <- struct{}{}:
		defer func() { <-t.preparing }()
	case <-time.After(constraintsWait): // the other session may be waiting for a schema change that waits for this one
		return context.DeadlineExceeded
	}
	if t.prepared.Load() {
		return nil
	}
	at := s.view.Place(t.Table.Root.Group).Store
	if at == nil || s.tx.changedSettings || len(s.pinned) > 0 { // names may mean something else on another connection
		return errUnprepared
	}
	d := &description{params: []byte{0, 0}}
	if err := s.describeAside(at, &wire.Query{SQL: t.SQL, ParamOIDs: t.declared, Once: true}, d); err != nil {
		return err
	}
	t.description, t.ParamOIDs = d, (&wire.Fields{Rest: d.params}).OIDs()
	types := slices.Clone(t.ParamOIDs)
	for _, field := range d.fields() {
		types = append(types, field.DataTypeOID)
	}
	t.Block(slices.ContainsFunc(types, func(oid uint32) bool { return oid >= oidmap.FirstUser }), "a parameter or result is not of a built-in type")
	if t.Obstacle == "" {
		ctx, cancel := context.WithTimeout(s.ctx, constraintsWait)
		defer cancel()
		db, err := at.Pool(ctx)
		if err != nil {
			return err
		}
		if t.IsUpdate() {
			err = t.PrepareUpdate(ctx, db)
		} else {
			err = t.PrepareInsert(ctx, s.view.Catalog, db)
		}
		if err != nil {
			return err
		}
	}
	t.prepared.Store(true)
	return nil
}
