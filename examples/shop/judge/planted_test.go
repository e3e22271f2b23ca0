package judge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/internal/testkit/pgtest"
)

// scene is a correct run that a test spoils.
type scene struct {
	*testing.T
	data   *judge.Data
	record *history.Record
}

// find returns the last operation of a kind that was done and passes the filters.
func (s scene) find(kind history.Kind, filters ...func(*history.Op) bool) *history.Op {
	for i := range slices.Backward(s.record.Ops) {
		op := &s.record.Ops[i]
		rejected := slices.ContainsFunc(filters, func(keep func(*history.Op) bool) bool { return !keep(op) })
		if op.Kind == kind && op.Outcome == history.Done && !rejected {
			return op
		}
	}
	require.FailNow(s, "the run has no suitable "+string(kind))
	return nil
}

func (s scene) openOrder() *history.Op {
	return s.find(history.Checkout, func(op *history.Op) bool { return s.data.Invoices[op.Order].Status == "open" })
}

// read adds a read whose statements run one after the other from the given time. A join is one statement.
func (s scene) read(kind history.Kind, at history.Time, sights ...history.Sight) {
	op := history.Op{Kind: kind, Outcome: history.Done, Start: at}
	for _, sight := range sights {
		sight.Start, sight.End = at, at+1
		op.Seen, op.End = append(op.Seen, sight), sight.End
		if kind != history.JoinKey {
			at += 2
		}
	}
	s.record.Ops = append(s.record.Ops, op)
}

func (s scene) add(op history.Op) { s.record.Ops = append(s.record.Ops, op) }

func row(op *history.Op, table, status string) history.Sight {
	return history.Sight{Order: op.Order, Table: table, Rows: 1, Status: status}
}

func noInvoice(op *history.Op) history.Sight {
	return history.Sight{Order: op.Order, Table: "invoices"}
}

// outage adds three seconds of checkouts with one outcome, after the run, and a cutover that meets them.
func (s scene) outage(outcome history.Outcome, faults int) {
	start := s.record.End + history.Time(time.Minute)
	s.record.End = start + history.Time(3*time.Second)
	for at := start; at < s.record.End; at += history.Time(10 * time.Millisecond) {
		s.add(history.Op{Kind: history.Checkout, Outcome: outcome, Due: at, Start: at, End: at + 1})
	}
	s.record.Events = append(s.record.Events, history.Event{Kind: history.Cutover, Start: start, End: start + 1})
	for range faults {
		s.record.Events = append(s.record.Events, history.Event{Kind: history.Loss, Start: start, End: start + 1})
	}
}

var plants = []struct {
	name    string
	promise judge.Promise
	says    string
	plant   func(scene)
}{
	{"acknowledged order lost", judge.P1, "is not in the final data", func(s scene) { delete(s.data.Orders, s.openOrder().Order) }},
	{"acknowledged shipment lost", judge.P1, "ship of order", func(s scene) {
		id := s.find(history.Ship).Order
		o := s.data.Orders[id]
		o.Status = "placed"
		s.data.Orders[id] = o
	}},
	{"value changed in transit", judge.P1, "does not hold what", func(s scene) { s.data.Lines[s.openOrder().Order][0].Quantity++ }},
	{"counter update lost", judge.P1, "acknowledged writes", func(s scene) {
		op := s.find(history.Revise)
		s.data.Revisions[judge.PaddingRow{Table: op.Table, ID: op.Row}]--
	}},
	{"sequence rewound", judge.P1, "id that is in use", func(s scene) {
		s.add(history.Op{Kind: history.Checkout, Outcome: history.Failed, Code: history.UniqueViolation})
	}},
	{"read of a write that vanished", judge.P1, "which is not in the final data", func(s scene) {
		s.read(history.Follow, s.record.End, row(s.openOrder(), "invoices", "void"))
	}},
	{"old owner accepts a write", judge.P2, "is not in the final data", func(s scene) {
		delete(s.data.Audited, s.find(history.Direct, func(op *history.Op) bool { return op.Table == "reservations" }).Order)
	}},
	{"rejected write applied", judge.P2, "the client was told", func(s scene) { s.find(history.Direct).Outcome = history.Failed }},
	{"two writers at once", judge.P2, "two stores accepted", func(s scene) {
		s.record.Events = []history.Event{{Kind: history.Cutover, Start: 1, End: 2}}
		s.find(history.Direct).Via++
	}},
	{"invoice rolled back alone", judge.P3, `with invoice ""`, func(s scene) { delete(s.data.Invoices, s.openOrder().Order) }},
	{"stock stranded", judge.P3, "its orders make that", func(s scene) {
		stock := s.data.Stock[1]
		s.data.Stock[1] = judge.Stock{Available: stock.Available - 1, Reserved: stock.Reserved + 1}
	}},
	{"failed order applied", judge.P3, "the client was told", func(s scene) { s.openOrder().Outcome = history.Failed }},
	{"part seen after the acknowledgment", judge.P3, "part of an acknowledged", func(s scene) {
		op := s.openOrder()
		s.read(history.ReadBack, op.End+1, noInvoice(op), row(op, "orders", "placed"))
	}},
	{"lost order that was said to be committed", judge.P1, "though the client was told", func(s scene) {
		s.add(history.Op{Kind: history.Checkout, Outcome: history.Unknown, Error: "the transaction was committed, but its results were lost"})
	}},
	{"result lost without an error", judge.P4, "did not return its row", func(s scene) {
		s.add(history.Op{Kind: history.Checkout, Outcome: history.Unknown, Error: pgx.ErrNoRows.Error()})
	}},
	{"stale read-back", judge.P4, "was acknowledged as cancelled", func(s scene) {
		op := s.find(history.Cancel)
		s.read(history.ReadBack, op.End+1, row(op, "orders", "placed"))
	}},
	{"join inside a commit", judge.P4, "mixed two versions", func(s scene) {
		op := s.openOrder()
		s.read(history.JoinKey, op.End-10, row(op, "orders", "placed"), noInvoice(op))
	}},
	{"join out of commit order", judge.P4, "mixed two versions", func(s scene) {
		op := s.find(history.Ship)
		s.read(history.JoinKey, op.End-10, row(op, "orders", "shipped"), row(op, "invoices", "open"))
	}},
	{"join on an old cut", judge.P4, "left out", func(s scene) {
		op := s.find(history.JoinNewest)
		s.add(history.Op{Kind: history.Checkout, Outcome: history.Done, Order: 1 << 62, End: op.Start - 1})
	}},
	{"stale point read", judge.P4, "acknowledged writes", func(s scene) {
		read := *s.find(history.Revise)
		read.Kind, read.Start = history.PointRead, read.End+1
		s.add(read)
	}},
	{"false sold out", judge.P4, "none ever was", func(s scene) {
		s.add(history.Op{Kind: history.Checkout, Outcome: history.Declined, Lines: []history.Line{{Product: 1, Quantity: 1}}})
	}},
	{"checkouts refused for 3 s", judge.P5, "no checkout was committed", func(s scene) { s.outage(history.Failed, 0) }},
	{"the same with one node lost", judge.P5, "no checkout was committed", func(s scene) { s.outage(history.Failed, 1) }},
	{"one write held for 3 s", judge.P5, "took", func(s scene) {
		inCutover := func(op *history.Op) bool { return s.record.Events[0].Overlaps(op.Start, op.End) }
		s.find(history.Pay, inCutover).End += history.Time(3 * time.Second)
	}},
	{"order seen before its invoice", judge.P6, "was seen as placed", func(s scene) {
		op := s.openOrder()
		s.read(history.Follow, op.End-10, row(op, "orders", "placed"), noInvoice(op))
	}},
	{"another client sees less", judge.P6, "was seen as cancelled", func(s scene) {
		op := s.find(history.Cancel)
		s.read(history.Follow, op.End-10, row(op, "invoices", "void"))
		s.read(history.Follow, op.End-5, row(op, "orders", "placed"))
	}},
	{"orphaned order", judge.P7, "who does not exist", func(s scene) { delete(s.data.Customers, s.openOrder().Customer) }},
	{"orphaned invoice", judge.P7, "which does not exist", func(s scene) { s.data.Invoices[-1] = judge.Invoice{} }},
	{"orphan accepted", judge.P7, "must refuse it", func(s scene) { s.add(history.Op{Kind: history.BreakKey, Outcome: history.Done}) }},
	{"valid order refused", judge.P7, "its customer exists", func(s scene) {
		s.add(history.Op{Kind: history.Checkout, Outcome: history.Declined, Code: history.ForeignKeyViolation, Customer: 1})
	}},
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	t.Parallel()
	dsn := newShop(t, small)
	record := play(t, everything(dsn), 600)
	spoil := func(t *testing.T, plant func(scene)) *judge.Verdict {
		t.Helper()
		data, err := judge.ReadData(t.Context(), dsn, nil)
		require.NoError(t, err)
		spoiled := *record
		spoiled.Ops = slices.Clone(record.Ops)
		plant(scene{t, data, &spoiled})
		return judge.Judge(data, &spoiled)
	}
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			verdict := spoil(t, p.plant)
			require.Error(t, verdict.Err())
			assert.Contains(t, text(&judge.Verdict{verdict[p.promise]}), p.says, text(verdict))
		})
	}
	t.Run("what the promises allow is not", func(t *testing.T) {
		t.Parallel()
		verdict := spoil(t, func(s scene) {
			op := s.openOrder()
			s.read(history.Follow, op.Start+1, noInvoice(op))
			op.Outcome = history.Unknown
			s.add(history.Op{Kind: history.Checkout, Outcome: history.Unknown, Due: op.Due, Start: op.Start, End: op.End})
			s.outage(history.Failed, 2)
		})
		require.NoError(t, verdict.Err(), text(verdict))
	})
}

// The database itself misbehaves here, so the fault has to pass through the clients' record.
func TestFaultyDatabaseIsCaught(t *testing.T) {
	t.Parallel()
	for promise, sabotage := range map[judge.Promise]string{
		judge.P1: `CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
			CREATE TRIGGER keep BEFORE UPDATE ON orders FOR EACH ROW WHEN (NEW.status = 'shipped') EXECUTE FUNCTION keep()`,
		judge.P3: `CREATE FUNCTION undo() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM invoices WHERE id = NEW.id; RETURN NULL; END';
			CREATE TRIGGER undo AFTER INSERT ON invoices FOR EACH ROW WHEN (NEW.id % 50 = 0) EXECUTE FUNCTION undo()`,
		judge.P7: "ALTER TABLE orders DROP CONSTRAINT orders_customer_id_fkey",
	} {
		dsn := newShop(t, small)
		_, err := pgtest.Connect(t, dsn).Exec(t.Context(), sabotage)
		require.NoError(t, err)
		verdict, err := judge.Check(t.Context(), dsn, play(t, everything(dsn), 300))
		require.NoError(t, err)
		assert.Positive(t, verdict[promise].Violations, text(verdict))
	}
}
