package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/literal"
)

// ErrDoubted refuses a hand-over to a copy that has changed since it was last compared.
var ErrDoubted = errors.New("a table has been changed or read again since its copies were compared")

// quickProofBytes is how much DrainProved compares by itself, so that a small table that is truncated all the time does
// not keep its group from flipping.
const quickProofBytes = 1 << 20

// doubt is a table's rows in one store's cleave.doubts.
type doubt struct {
	Relation uint32
	Stamps   []int64
	Bytes    int64
}

// doubts is what either store has noted against a group's copy.
type doubts struct{ source, target []doubt }

func (d doubts) none() bool { return len(d.source)+len(d.target) == 0 }

func (d doubts) concern(t *table) bool {
	has := func(all []doubt, oid uint32) bool {
		return slices.ContainsFunc(all, func(d doubt) bool { return d.Relation == oid })
	}
	return has(d.source, t.source.OID) || has(d.target, t.target.OID)
}

func (d doubts) small() bool {
	fits := func(all []doubt) bool {
		var bytes int64
		for _, d := range all {
			bytes += d.Bytes
		}
		return bytes <= quickProofBytes
	}
	return fits(d.source) && fits(d.target)
}

func (s *session) readDoubts() (d doubts, err error) {
	var both errgroup.Group
	for in, into := range map[*side]*[]doubt{s.from: &d.source, s.to: &d.target} {
		both.Go(func() (err error) {
			rows, _ := in.pool.Query(s.ctx, `SELECT relation, array_agg(stamp), coalesce(pg_total_relation_size(relation), 0)
				FROM cleave.doubts JOIN cleave.captured USING (relation) WHERE group_id = $1 GROUP BY relation`, s.group)
			*into, err = pgx.CollectRows(rows, pgx.RowToStructByPos[doubt])
			return err
		})
	}
	err = both.Wait()
	return d, err
}

// dropDoubts comes once the tables have been found equal. It drops only what was noted before that began.
func (s *session) dropDoubts(d doubts) error {
	for in, all := range map[*side][]doubt{s.from: d.source, s.to: d.target} {
		drops := &pgx.Batch{}
		for _, d := range all {
			drops.Queue(`SELECT cleave.drop_doubts($1, $2)`, d.Relation, d.Stamps)
		}
		if err := in.pool.SendBatch(s.ctx, drops).Close(); err != nil {
			return err
		}
	}
	return nil
}

// requireCaptured fails if the stream lacks one of the group's tables.
func (s *session) requireCaptured() error {
	const sql = `SELECT cleave.require_captured($1)`
	_, ours := s.from.pool.Exec(s.ctx, sql, s.group)
	_, theirs := s.to.pool.Exec(s.ctx, sql, s.group)
	return cmp.Or(ours, theirs)
}

// Prove is Verify for the tables that have had a schema change or a reload since their copies were last found equal.
func (st *Stream) Prove(ctx context.Context) (*Report, error) {
	d, err := duringFor(ctx, st, func(s *session) (doubts, error) {
		if err := s.requireCaptured(); err != nil {
			return doubts{}, err
		}
		return s.readDoubts()
	})
	if err != nil || d.none() {
		return &Report{}, err
	}
	return st.verify(ctx, false, doubts.concern)
}

// DrainProved is Drain for a flip. It fails unless every table's copies have been found equal since its last schema change
// or reload. No such change can commit in a store that is fenced.
func (st *Stream) DrainProved(ctx context.Context) error {
	if err := st.Drain(ctx); err != nil {
		return err
	}
	d, err := duringFor(ctx, st, (*session).readDoubts)
	if err != nil || d.none() {
		return err
	}
	if !d.small() {
		return ErrDoubted
	}
	report, err := st.verify(ctx, false, doubts.concern)
	if err == nil && report.Differing > 0 {
		err = ErrDoubted
	}
	return err
}

// checkIndexes looks for each of a table's rows in each of the target's indexes, and in those of the source that could be computed otherwise.
func (s *session) checkIndexes(relation uint32) (*finding, error) {
	f := &finding{readable: s.readable, kinds: map[string]string{}, indexes: true}
	err := s.inTurn(func() error { // a session that a fault has just begun knows no table until its first batch
		return s.relay(func(b *batch) error { f.table = b.tables.bySource[relation]; return nil })
	})
	if err != nil || f.table == nil {
		return f, err
	}
	rows, _ := s.to.pool.Query(s.ctx, `SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = $1`, f.table.target.OID)
	indexes, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err == nil {
		err = s.withPair(func(source, target *pgx.Conn) error { return s.findFlaws(f, indexes, source, target) })
	}
	if passing(err) { // the relay learns of the DDL, or that the table is being read again
		err = cmp.Or(s.inTurn(func() error { return s.relay(s.requireCopied) }), err)
	}
	return f, err
}

// findFlaws has one transaction in the target, so that DDL that it insists against does not come between two indexes.
func (s *session) findFlaws(f *finding, indexes []string, source, target *pgx.Conn) error {
	t := f.table
	if err := exec(s.ctx, target, `BEGIN; `+s.insisting(t.target.OID)+`SAVEPOINT unlocked; `+t.open(t.target, "ACCESS SHARE")+patiently); err != nil {
		return err
	}
	var owner errgroup.Group
	if t.Confined {
		owner.Go(func() error {
			return s.yielding(s.from, source, t.target.OID, func() error {
				return exec(s.ctx, source, t.openSource()+patiently+fmt.Sprintf(`SELECT cleave.require_stable_indexes(%d)`, t.source.OID))
			})
		})
	}
	err := s.yielding(s.to, target, t.target.OID, func() error {
		for _, index := range indexes {
			flaw, err := lastRow(s.ctx, target, fmt.Sprintf(`SELECT cleave.index_flaw(to_regclass(%s))`, literal.Text(index)))
			if err != nil {
				return err
			} else if flaw[0] != "" {
				f.kinds[index] = BrokenIndex
			}
		}
		return exec(s.ctx, target, `ROLLBACK TO unlocked`) // the owner's check may take longer
	})
	return cmp.Or(owner.Wait(), err)
}
