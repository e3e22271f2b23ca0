package judge

import (
	"fmt"
	"slices"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
)

// checkPadding checks that each padding row counts its revisions, and that point reads were fresh.
func (j *judge) checkPadding() {
	least, most := map[PaddingRow]int64{}, map[PaddingRow]int64{}
	for op := range j.ops(history.Revise) {
		row := PaddingRow{op.Table, op.Row}
		if op.Outcome == history.Done {
			least[row]++
		}
		if op.MayHaveApplied() {
			most[row]++
		}
		j.require(P4, op.Outcome != history.Declined, "%s did not find row %d", described{op}, op.Row)
	}
	for _, table := range j.data.Size.Padding() {
		for id := range int64(schema.PaddingRows) {
			row := PaddingRow{table, id + 1}
			got, found := j.data.Revisions[row]
			j.require(P1, found && got >= least[row], "%v is gone or at revision %d, after %d acknowledged writes", row, got, least[row])
			j.require(P3, got <= most[row], "%v is at revision %d, after at most %d writes", row, got, most[row])
		}
	}
	for op := range j.ops(history.Audit) {
		j.require(P3, !op.Answered() || op.Balance == 0, "%s saw part of a transfer: the balances came to %d", described{op}, op.Balance)
	}
	for _, r := range j.records {
		j.checkPointReads(r)
	}
}

func (j *judge) checkPointReads(r *history.Record) {
	acks := map[PaddingRow][]history.Time{}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind == history.Revise && op.Outcome == history.Done {
			row := PaddingRow{op.Table, op.Row}
			acks[row] = append(acks[row], op.End)
		}
	}
	for _, times := range acks {
		slices.Sort(times)
	}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind == history.PointRead && op.Answered() {
			row := PaddingRow{op.Table, op.Row}
			acked, _ := slices.BinarySearch(acks[row], op.Start)
			j.require(P4, op.Label == fmt.Sprintf("%s/%d", op.Table, op.Row) && op.Revision >= int64(acked),
				"%s got %q at revision %d for row %d, after %d acknowledged writes", described{op}, op.Label, op.Revision, op.Row, acked)
			j.require(P1, op.Revision <= j.data.Revisions[row], "%s saw revision %d, which is not in the final data", described{op}, op.Revision)
		}
	}
}
