package exec

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store/pool"
)

// consulted returns the participants for txn.Tx.Consult, beginning with one store's.
func (a *across) consulted(at int) ([]*txn.Participant, error) {
	if err := a.connect(); err != nil {
		return nil, err
	}
	all := []*txn.Participant{a.participants[at]}
	for _, other := range slices.Sorted(maps.Keys(a.participants)) {
		if other != at {
			all = append(all, a.participants[other])
		}
	}
	return all, nil
}

func (a *across) consult(at int, queue func(*pool.Conn), sink wire.Sink) error {
	all, err := a.consulted(at)
	if err != nil {
		return err
	}
	return a.x.Tx.Consult(all, queue, sink)
}

func (a *across) askOfView(_ context.Context, at int, queries ...wire.Query) ([]wire.Result, error) {
	all, err := a.consulted(at)
	if err != nil {
		return nil, err
	}
	_, results, err := a.x.Tx.ConsultWith(all, queries)
	return results, err
}

func (a *across) ParamTypes(_ context.Context, at int, q wire.Query) ([]uint32, error) {
	q.Once = true
	var d state.Description
	if err := a.consult(at, func(conn *pool.Conn) { conn.QueueDescribe(&q) }, &d); err != nil {
		return nil, err
	}
	var types pgproto3.ParameterDescription
	err := types.Decode(d.Params)
	for i, conn := 0, a.participants[at].Conn(); i < len(types.ParameterOIDs) && conn.Translator != nil; i++ {
		types.ParameterOIDs[i] = conn.Translator.ToStore(types.ParameterOIDs[i])
	}
	return types.ParameterOIDs, err
}

func (a *across) origins(_ context.Context, at int, q wire.Query) ([]wire.Origin, error) {
	q.Once = true
	var d state.Description
	var err error
	describe := func(conn *pool.Conn) { conn.QueueDescribe(&q) }
	if tx, first := &a.x.Tx, a.x.Stores.First(); tx.ChangedSchema && tx.BegunAt(first) { // no other store's OIDs for what it has made can be translated yet
		err = tx.Consult([]*txn.Participant{tx.Participant(first)}, describe, &d)
	} else {
		err = a.consult(at, describe, &d)
	}
	if err != nil {
		return nil, err
	}
	var origins []wire.Origin
	for _, field := range d.Fields() {
		origins = append(origins, wire.Origin{Table: field.TableOID, Column: int(field.TableAttributeNumber)})
	}
	return origins, nil
}
