package router

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/cross/oidmap"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// describeStatement has a store check the statement and describe it, unless that is done.
func (s *session) describeStatement(st *statement) error {
	if st.description != nil && isAnalysed(st.Plan) {
		return s.revalidate(st)
	}
	d, err := s.askDescription(st)
	if err == nil {
		s.adoptDescription(st, d)
	}
	return err
}

// adoptDescription fixes a statement's types, so that no later parse of its text can choose others. Only the first store
// knows the OID of a type that the transaction may have made.
func (s *session) adoptDescription(st *statement, d *description) {
	if st.description = d; !isAnalysed(st.Plan) {
		return
	}
	oids := (&wire.Fields{Rest: d.params}).OIDs()
	for i, oid := range oids {
		if i < len(st.oids) && st.oids[i] != 0 && st.oids[i] != pgtype.UnknownOID {
			oids[i] = st.oids[i]
		} else if oid >= oidmap.FirstUser && s.tx.ChangedSchema {
			oids[i] = 0
		}
	}
	if st.oids = oids; d.rows != nil {
		st.promise = &wire.Promise{SQL: st.text, Fields: d.fields()}
	}
}

// revalidate keeps a statement's meaning as it was at Parse, and refuses one whose columns have changed since. A change
// that comes later still, as while the statement waits for a lock, breaks its promise.
func (s *session) revalidate(st *statement) error {
	if st.description == nil || !isAnalysed(st.Plan) {
		return nil
	}
	if err := s.keepConstants(st); err != nil {
		return err
	}
	if s.isCurrent(st.description) {
		return nil
	}
	d, err := s.askDescription(st)
	if err != nil {
		return err
	}
	same := func(a, b pgproto3.FieldDescription) bool {
		return bytes.Equal(a.Name, b.Name) && a.DataTypeOID == b.DataTypeOID && a.TypeModifier == b.TypeModifier
	}
	if !bytes.Equal(st.description.params, d.params) || !slices.EqualFunc(st.description.fields(), d.fields(), same) {
		return wire.ErrResultType
	}
	s.adoptDescription(st, d)
	return nil
}

func (s *session) isCurrent(d *description) bool {
	return d.schema == s.tx.SchemaStamp() && d.path == s.env.searchPath
}

// askDescription needs no particular store, since each has the whole schema. It stays inside the transaction when that
// has changed the schema or the settings, or may hold locks that a schema change is queued behind.
func (s *session) askDescription(st *statement) (*description, error) {
	d := &description{params: []byte{0, 0}, schema: s.tx.SchemaStamp(), path: s.env.searchPath}
	if st.Plan == nil || st.Kind == analyze.Begin || endsFailure(st.Kind) {
		return d, nil
	}
	if st.Kind == analyze.Execute {
		return s.describeExecute(st, d)
	}
	q := wire.Query{SQL: st.text, ParamOIDs: st.oids, Once: true}
	if st.Kind == analyze.Fetch {
		p, _, err := s.findCursor(st.Name)
		if err != nil {
			return nil, err
		}
		return d, s.describeInside(p, st, &q, d)
	}
	at := s.describer(st)
	if s.pinned[at] != nil || s.tx.ChangedSchema || s.tx.ChangedSettings || s.tx.BegunAt(at) {
		return d, s.describeInside(s.tx.Participant(at), st, &q, d)
	}
	ask := func() (*description, error) { return d, s.describeAside(at, &q, d) }
	if st.Unknown || len(s.pinned) > 0 || len(st.text) > maxSharedText || s.tx.last != nil {
		return ask()
	}
	key := descriptionKey{d.schema, s.login.User, s.settings.Key(), st.text, fmt.Sprint(st.oids), 0}
	if st.description == nil { // the router may not yet know of a direct client's DDL
		key.moment = time.Now().UnixNano() / int64(sharedFor)
	}
	shared := &lazy[*description]{}
	if earlier, found, _ := s.descriptions.PeekOrAdd(key, shared); found {
		shared = earlier
	}
	if d, err := shared.get(ask); !errors.Is(err, errNotMyTurn) {
		return d, err
	}
	return ask()
}

// Sessions share descriptions. After a schema change, and when a pool of clients starts, all want the same ones at once.
const (
	maxSharedText = 8 << 10
	sharedFor     = 50 * time.Millisecond // among statements that are new
)

type descriptionKey struct {
	schema                     uint64
	user, settings, text, oids string
	moment                     int64
}

func (s *session) describer(st *statement) *store.Store {
	if named, _ := s.tempFunctionsIn(st.Statement); len(named) > 0 {
		return named[0].store
	}
	if st.Unknown || s.tx.ChangedSchema {
		return s.stores.First()
	}
	for _, rel := range slices.Concat(st.Writes, st.Reads) {
		if owner := s.tx.View.Place(rel.Root.Group).Store; s.tx.BegunAt(owner) {
			return owner
		}
	}
	if len(s.pinned) > 0 {
		return s.stores.First()
	}
	return s.tracker.AnyStore()
}

func (s *session) describeInside(p *txn.Participant, st *statement, q *wire.Query, d *description) error {
	s.beginImplicit()
	// Parsing a query fixes the store's snapshot, which must be on the cut.
	if analyze.Select <= st.Kind && st.Kind <= analyze.Explain || st.Inner != 0 {
		if err := s.tx.BeforeSnapshot(p); err != nil {
			return err
		}
	}
	if err := s.tx.Open(p); err != nil {
		return err
	}
	p.Conn().QueueDescribe(q)
	_, err := s.tx.Send(p, d)
	return err
}
