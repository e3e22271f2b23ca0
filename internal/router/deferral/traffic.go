package deferral

import (
	"strings"

	"cleave/internal/hot/shape"
	"cleave/internal/move/traffic"
	"cleave/internal/sql/analyze"
)

// This file tells `cleave check` what a split would cut through, and how statements get hot rows.

// recordHolder notes that a statement takes a hot table's rows for its transaction, because of the one under way.
func (d *Deferral) recordHolder(statement *analyze.Plan, table string, reason shape.Obstacle) {
	slowTotal.WithLabelValues(table, string(reason)).Inc()
	t := traffic.Taking{Table: table, Way: traffic.Holder, Reason: d.withFeed(string(reason)), Statement: statement}
	if d.committing || d.Tx.Alone {
		t.Way = traffic.Last
	} else if reason != shape.ErrReturns {
		t.Cause = d.Attempt.Plan
	}
	if d.hot.heat.Hot(table) {
		d.Tx.Uses.Takes(t)
	}
}

// withFeed adds the one obstacle that takes no change of the application.
func (d *Deferral) withFeed(reason string) string {
	if !d.metFeed || strings.Contains(reason, string(shape.ErrPublished)) {
		return reason
	}
	return reason + ", and " + string(shape.ErrPublished)
}

// recordBatched notes the updates that a batch has committed. Late says that the transaction had other writes.
func (d *Deferral) recordBatched(late bool) {
	t := traffic.Taking{Way: traffic.Batched}
	if late {
		t.Way, t.Reason = traffic.Late, d.withFeed(string(shape.ErrOtherWrites))
	} else if d.ticket.taken {
		t.Reason = string(shape.ErrTicket)
	}
	for item := range d.pending {
		if item.isUpdate() && d.hot.heat.Hot(item.table.Table) {
			t.Table, t.Statement = item.table.Table, item.request.Plan
			d.Tx.Uses.Takes(t)
		}
	}
}
