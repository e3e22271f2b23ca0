package front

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
	"cleave/internal/router/lazy"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// describeStatement has a store check the statement and describe it, unless that is done.
func (s *session) describeStatement(st *statement) error {
	if st.description != nil && state.IsAnalysed(st.Plan) {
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
func (s *session) adoptDescription(st *statement, d *state.Description) {
	if st.description, st.checked = d, d.Schema; !state.IsAnalysed(st.Plan) {
		return
	}
	oids := (&wire.Fields{Rest: d.Params}).OIDs()
	for i, oid := range oids {
		if i < len(st.oids) && st.oids[i] != 0 && st.oids[i] != pgtype.UnknownOID {
			oids[i] = st.oids[i]
		} else if oid >= oidmap.FirstUser && s.Tx.ChangedSchema {
			oids[i] = 0
		}
	}
	if st.oids = oids; d.Rows != nil {
		st.promise = &wire.Promise{SQL: st.text, Fields: d.Fields()}
	}
}

// revalidate keeps a statement's meaning as it was at Parse, and refuses one whose columns have changed since. A change
// that comes later still, as while the statement waits for a lock, breaks its promise.
func (s *session) revalidate(st *statement) error {
	if st.description == nil || !state.IsAnalysed(st.Plan) {
		return nil
	}
	if err := s.keepConstants(st); err != nil {
		return err
	}
	if s.isCurrent(st) {
		return nil
	}
	d, err := s.askDescription(st)
	if err != nil {
		return err
	}
	same := func(a, b pgproto3.FieldDescription) bool {
		return bytes.Equal(a.Name, b.Name) && a.DataTypeOID == b.DataTypeOID && a.TypeModifier == b.TypeModifier
	}
	if !bytes.Equal(st.description.Params, d.Params) || !slices.EqualFunc(st.description.Fields(), d.Fields(), same) {
		return wire.ErrResultType
	}
	s.adoptDescription(st, d)
	return nil
}

// standsAsDescribed says whether revalidate would have nothing to do.
func (s *session) standsAsDescribed(st *statement) bool {
	return st.description == nil || !s.mayMisread(st) && s.isCurrent(st)
}

func (s *session) isCurrent(st *statement) bool {
	now := s.Tx.KnownSchema()
	if st.description.Path != s.Env.SearchPath || !now.Keeps(st.checked, st.text) {
		return false
	}
	st.checked = now.SchemaMark
	return true
}

// askDescription needs no particular store, since each has the whole schema. It stays inside the transaction when that
// has changed the schema or the settings, or may hold locks that a schema change is queued behind.
func (s *session) askDescription(st *statement) (*state.Description, error) {
	d := &state.Description{Params: []byte{0, 0}, Schema: s.Tx.KnownSchema().SchemaMark, Path: s.Env.SearchPath}
	if st.Plan == nil || st.Kind == analyze.Begin || state.EndsFailure(st.Kind) {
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
		q.Origins = s.Cursors[st.Name].Origins
		return d, s.describeInside(p, st, &q, d)
	}
	at := s.describer(st)
	if s.Pinned[at] != nil || s.Tx.ChangedSchema || s.Tx.ChangedSettings || s.Tx.BegunAt(at) {
		return d, s.describeInside(s.Tx.Participant(at), st, &q, d)
	}
	ask := func() (*state.Description, error) { return d, s.DescribeAside(at, &q, d) }
	if st.Unknown || len(s.Pinned) > 0 || len(st.text) > maxSharedText || s.Tx.Last != nil {
		return ask()
	}
	key := descriptionKey{d.Schema.Stamp, s.Login.User, s.Settings.Key(), st.text, fmt.Sprint(st.oids), 0}
	if st.description == nil { // the router may not yet know of a direct client's DDL
		key.moment = time.Now().UnixNano() / int64(sharedFor)
	}
	shared := &lazy.Value[*state.Description]{}
	if earlier, found, _ := s.descriptions.PeekOrAdd(key, shared); found {
		shared = earlier
	}
	if d, err := shared.Get(ask); !errors.Is(err, lazy.ErrNotMyTurn) {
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
	if named, _ := s.TempFunctionsIn(st.Statement); len(named) > 0 {
		return named[0].Store
	}
	if st.Unknown || s.Tx.ChangedSchema {
		return s.Stores.First()
	}
	for _, rel := range slices.Concat(st.Writes, st.Reads) {
		drifted := slices.ContainsFunc(st.Drifted, func(d *catalog.Relation) bool { return d.Root == rel || d.Kind == catalog.View })
		if owner := s.Tx.View.Place(rel.Root.Group).Store; drifted && owner != nil {
			return owner
		}
	}
	for _, rel := range slices.Concat(st.Writes, st.Reads) {
		if owner := s.Tx.View.Place(rel.Root.Group).Store; s.Tx.BegunAt(owner) {
			return owner
		}
	}
	if len(s.Pinned) > 0 {
		return s.Stores.First()
	}
	return s.Tracker.AnyStore()
}

func (s *session) describeInside(p *txn.Participant, st *statement, q *wire.Query, d *state.Description) error {
	s.BeginImplicit()
	// Parsing a query fixes the store's snapshot, which must be on the cut.
	if analyze.Select <= st.Kind && st.Kind <= analyze.Explain || st.Inner != 0 {
		if err := s.Tx.BeforeSnapshot(p); err != nil {
			return err
		}
	}
	if all := s.withOtherOwners(p, st); len(all) > 1 {
		err := s.Tx.Consult(all, func(conn *pool.Conn) { conn.QueueDescribe(q) }, d)
		return err
	}
	if err := s.Tx.Open(p); err != nil {
		return err
	}
	p.Conn().QueueDescribe(q)
	err := s.Tx.Send(p, d)
	return err
}

// withOtherOwners returns a participant, and then those that own the statement's tables in its place.
func (s *session) withOtherOwners(p *txn.Participant, st *statement) []*txn.Participant {
	all := []*txn.Participant{p}
	for _, rel := range slices.Concat(st.Writes, st.Reads) {
		if owner := s.Tx.View.Place(rel.Root.Group).Store; owner != nil && st.Kind != analyze.Fetch && !slices.Contains(all, s.Tx.Participant(owner)) {
			all = append(all, s.Tx.Participant(owner))
		}
	}
	return all
}
