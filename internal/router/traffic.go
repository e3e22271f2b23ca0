package router

import (
	"cleave/internal/hot/shape"
	"cleave/internal/move/traffic"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// This file tells `cleave check` what a split would cut through, and how statements get hot rows.

func (s *session) recordStatement(r *request) {
	s.traffic.Statement(&s.tx.uses, s.application(), r.Plan, s.pins.temporary)
	if !r.alone && s.tx.isLate() {
		s.tx.uses.Ran(r.Plan, string(r.hot.obstacle))
	}
}

func (s *session) recordCommit() {
	s.failures.Committed()
	s.traffic.Committed(&s.tx.uses, s.application(), s.tx.Isolation == txn.Serializable, s.tx.deferral.queue.Held())
}

// recordHolder notes that a statement takes a hot table's rows for its transaction, because of the one under way.
func (s *session) recordHolder(statement *analyze.Plan, table string, reason shape.Obstacle) {
	slowTotal.WithLabelValues(table, string(reason)).Inc()
	t := traffic.Taking{Table: table, Way: traffic.Holder, Reason: string(reason), Statement: statement}
	if s.tx.deferral.committing || s.tx.Alone {
		t.Way = traffic.Last
	} else if reason != errReturns {
		t.Cause = s.attempt.plan
	}
	if s.hot.heat.Hot(table) {
		s.tx.uses.Takes(t)
	}
}

// recordBatched notes the updates that a batch has committed. Late says that the transaction had other writes.
func (s *session) recordBatched(late bool) {
	t := traffic.Taking{Way: traffic.Batched}
	if late {
		t.Way, t.Reason = traffic.Late, "its transaction has writes in other stores that are not deferred"
	} else if s.tx.deferral.ticket.taken {
		t.Reason = "its transaction reads or is given ids after it, and so takes a ticket and commits in that order"
	}
	for item := range s.tx.deferral.pending {
		if item.isUpdate() && s.hot.heat.Hot(item.table.Table) {
			t.Table, t.Statement = item.table.Table, item.request.Plan
			s.tx.uses.Takes(t)
		}
	}
}

func (s *session) application() string {
	if name := s.env.reported["application_name"]; name != "" {
		return name
	}
	return s.login.User
}
