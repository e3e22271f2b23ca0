package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/literal"
)

// ErrDoubted refuses a hand-over to a copy that has changed since it was last compared.
var ErrDoubted = errors.New("a table has been changed or read again since its copies were compared")

const (
	// quickProofBytes is how much DrainProved compares by itself, so that a small table that is truncated all the time does
	// not keep its group from flipping.
	quickProofBytes = 1 << 20
	// briefProofBytes is how much Prove compares whole, however little it is in doubt.
	briefProofBytes = 8 << 20
)

// The names of the verifications that settle doubts.
const (
	beforeFlip   = "flip"
	inBackground = "background"
)

// doubt is a row of cleave.doubts.
type doubt struct {
	InTarget bool
	Relation uint32
	Name     string
	Stamp    int64
	Pressing bool
	OfRows   bool
	Bytes    int64
}

// doubts is what either store has noted against a group's copy.
type doubts []doubt

func (all doubts) all() doubts { return all }

func (all doubts) only(kept func(doubt) bool) doubts {
	return slices.DeleteFunc(slices.Clone(all), func(d doubt) bool { return !kept(d) })
}

func (all doubts) pressing() doubts { return all.only(func(d doubt) bool { return d.Pressing }) }

// worthAWait is those that a flip settles first.
func (all doubts) worthAWait() doubts {
	if all.within(briefProofBytes) {
		return all
	}
	return all.pressing()
}

func (all doubts) of(t *table) doubts {
	return all.only(func(d doubt) bool {
		return d.InTarget && d.Relation == t.target.OID || !d.InTarget && d.Relation == t.source.OID
	})
}

// within says whether their tables have no more than so many bytes.
func (all doubts) within(bytes int64) bool {
	sizes := map[string]int64{}
	for _, d := range all {
		sizes[d.Name] = max(sizes[d.Name], d.Bytes)
	}
	for _, size := range sizes {
		bytes -= size
	}
	return bytes >= 0
}

func (s *session) readDoubts() (doubts, error) { return s.queryDoubts(true) }

// readPressing measures no table that is only a little in doubt, which a stall has no time for.
func (s *session) readPressing() (doubts, error) { return s.queryDoubts(false) }

func (s *session) queryDoubts(every bool) (doubts, error) {
	var found [2]doubts
	var both errgroup.Group
	var apart []string
	if tables := s.schema.Load(); tables != nil {
		for _, t := range tables.bySource {
			if t.filledApart() {
				apart = append(apart, t.Name)
			}
		}
	}
	for i, in := range s.sides() {
		both.Go(func() (err error) {
			rows, _ := in.pool.Query(s.ctx, `SELECT $2::bool, relation, layout->>'name', stamp, urgent, of_rows, coalesce(pg_total_relation_size(relation), 0)
				FROM cleave.doubts JOIN cleave.captured USING (relation), coalesce(pressing OR of_rows AND layout->>'name' = ANY ($4), false) urgent
				WHERE group_id = $1 AND (urgent OR $3) ORDER BY stamp`, s.group, in == s.to, every, apart)
			found[i], err = pgx.CollectRows(rows, pgx.RowToStructByPos[doubt])
			return err
		})
	}
	err := both.Wait()
	return slices.Concat(found[:]...), err
}

// dropDoubts comes once the tables have been found equal. It drops only what was noted before that began.
func (s *session) dropDoubts(all doubts) error {
	for _, in := range s.sides() {
		drops := &pgx.Batch{}
		for _, d := range all.only(func(d doubt) bool { return d.InTarget == (in == s.to) }) {
			drops.Queue(`SELECT cleave.drop_doubts($1, $2)`, d.Relation, []int64{d.Stamp})
		}
		if err := in.pool.SendBatch(s.ctx, drops).Close(); err != nil {
			return err
		}
	}
	return nil
}

// requireCaptured fails if the stream lacks one of the group's tables, or cannot vouch for one.
func (s *session) requireCaptured() error {
	const sql = `SELECT cleave.require_captured($1), cleave.doubt_forgotten_indexes($1)`
	_, ours := s.from.pool.Exec(s.ctx, sql, s.group)
	_, theirs := s.to.pool.Exec(s.ctx, sql, s.group)
	return cmp.Or(ours, theirs)
}

// Prove is Verify for the tables whose copies may have come to differ since they were last found equal, as by a reload.
func (st *Stream) Prove(ctx context.Context) (*Report, error) {
	d, err := duringFor(ctx, st, func(s *session) (doubts, error) {
		if err := s.requireCaptured(); err != nil {
			return nil, err
		}
		return s.readDoubts()
	})
	if err != nil || len(d.worthAWait()) == 0 {
		return &Report{}, err
	}
	return st.verify(ctx, Verification{Name: beforeFlip, TrustBuilds: true}, false, doubts.worthAWait)
}

// Doubted names the tables that Recheck would look at. The state changes with each new doubt.
func (st *Stream) Doubted(ctx context.Context) (tables []string, state int64, err error) {
	all, err := duringFor(ctx, st, (*session).readDoubts)
	for _, d := range all {
		tables, state = append(tables, strings.ToValidUTF8(d.Name, "?")), state+d.Stamp
	}
	slices.Sort(tables)
	return slices.Compact(tables), state, err
}

// Recheck is Verify for all that a schema change has touched. It never makes DDL wait.
func (st *Stream) Recheck(ctx context.Context) (*Report, error) {
	return st.verify(ctx, Verification{Name: inBackground, TrustBuilds: true}, false, doubts.all)
}

// DrainProved is Drain for a flip. It fails if a table's copies may have come to differ since they were last found equal.
// No such change can commit in a store that is fenced.
func (st *Stream) DrainProved(ctx context.Context) error {
	if err := st.Drain(ctx); err != nil {
		return err
	}
	d, err := duringFor(ctx, st, (*session).readPressing)
	if err != nil || len(d) == 0 {
		return err
	}
	if !d.within(quickProofBytes) {
		return ErrDoubted
	}
	report, err := st.verify(ctx, Verification{Name: beforeFlip, TrustBuilds: true}, false, doubts.pressing)
	if err == nil && report.Differing > 0 {
		err = ErrDoubted
	}
	return err
}

func (v *verifier) checkIndexes(ctx context.Context, relation uint32) (*finding, error) {
	return paced(ctx, v, func(s *session) (*finding, error) { return s.checkIndexes(relation, v.Verification) })
}

// checkIndexes looks for each of a table's rows in each of the target's indexes, and in those of the source that could be computed otherwise.
func (s *session) checkIndexes(relation uint32, v Verification) (*finding, error) {
	f := &finding{readable: s.readable, kinds: map[string]string{}, indexes: true}
	err := s.withTable(relation, func(t *table) error {
		f.table = t
		rows, _ := s.to.pool.Query(s.ctx, `SELECT indexrelid::regclass::text FROM pg_index i WHERE indrelid = $1 AND ($2 OR NOT EXISTS (
			SELECT FROM cleave.whole_indexes w WHERE w.indexrelid = i.indexrelid AND written = i.xmin AND ($3 OR verification = $4)))`,
			t.target.OID, t.Confined, v.TrustBuilds, v.Name)
		indexes, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil || len(indexes) == 0 {
			return err
		}
		return s.withPair(func(source, target *pgx.Conn) error { return s.findFlaws(f, indexes, v, source, target) })
	})
	return f, err
}

// withTable calls f for one of the source's tables, unless that is gone.
func (s *session) withTable(relation uint32, f func(*table) error) (err error) {
	tables := s.schema.Load()
	if tables == nil { // a session that a fault has just begun knows no table until its first batch
		if tables, err = s.latestSchema(); err != nil {
			return err
		}
	}
	if t := tables.bySource[relation]; t != nil {
		err = f(t)
	}
	if passing(err) { // the relay learns of the DDL, or that the table is being read again
		_, learning := s.latestSchema()
		err = cmp.Or(learning, err)
	}
	return err
}

// findFlaws has one transaction in the target, so that DDL that it insists against does not come between two indexes.
func (s *session) findFlaws(f *finding, indexes []string, v Verification, source, target *pgx.Conn) error {
	t := f.table
	if err := exec(s.ctx, target, `BEGIN; `+s.insisting(t.target.OID, v.Name != inBackground)+`SAVEPOINT unlocked; `+t.open(t.target, "ACCESS SHARE")+patiently); err != nil {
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
			} else if _, err := s.to.pool.Exec(s.ctx, `SELECT cleave.note_whole(to_regclass($1), $2)`, index, v.Name); err != nil {
				return err
			}
		}
		return exec(s.ctx, target, `ROLLBACK TO unlocked`) // the owner's check may take longer
	})
	return cmp.Or(owner.Wait(), err)
}
