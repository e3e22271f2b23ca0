package router

import (
	"cleave/internal/cross/oidmap"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// The router's maps of OIDs know only what is committed. A transaction that has changed the schema reads its own.

type ownTypes struct {
	of   *analyze.Cache // the transaction's schema when they were read
	maps map[*store.Store]*oidmap.Map
}

// mapOwnTypes follows replan.
func (s *sessionState) mapOwnTypes(r *request) error {
	own := &s.pins.types
	if !s.tx.ChangedSchema || s.tx.analyzer == nil || !isAnalysed(r.Plan) && r.Kind != analyze.CopyOut || r.Kind == analyze.DDL {
		return nil
	}
	if own.of != s.tx.analyzer {
		*own = ownTypes{s.tx.analyzer, map[*store.Store]*oidmap.Map{}}
	}
	homes, err := s.route(r.Plan, nil)
	if err != nil {
		return err
	}
	for _, at := range homes {
		if at.Index == 0 || own.maps[at] != nil {
			continue
		}
		var lists [2][]byte
		for i, from := range []*store.Store{s.stores.First(), at} {
			results, err := s.tx.Exec(s.tx.Participant(from), wire.Text(oidmap.ObjectsSQL))
			if err != nil {
				return err
			}
			lists[i] = results[0].Rows[0][0]
		}
		if own.maps[at], err = oidmap.Between(lists[0], lists[1]); err != nil {
			return err
		}
	}
	return nil
}

// useOwnTypes holds for the pipeline that is being queued.
func (s *sessionState) useOwnTypes(p *txn.Participant) {
	if m := s.pins.types.maps[p.Store]; m != nil && s.pins.types.of == s.tx.analyzer {
		p.Conn().Translator = m
	}
}
