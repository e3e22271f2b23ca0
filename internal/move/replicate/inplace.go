package replicate

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
)

// Deleting a row and inserting it again always works, and costs an entry in every index. An UPDATE mostly costs none, so a table that has
// many updates gets those, in one pass. They leave the same rows or fail: two rows may have swapped a unique value, or a column may be an
// identity. The batch is then repeated the other way, which starts from any mix of old and new rows.

const (
	inPlaceKeys   = 100       // that pay for the temporary table
	mostCameBytes = 512 << 10 // of its deleted rows, which no VACUUM removes

	// How long a table goes the other way.
	afterInserts = 10 * time.Second // which COPY does better
	afterALock   = time.Minute
	afterAnError = 24 * time.Hour
)

var errNotInPlace = sqlstate.Errorf(sqlstate.Retry, "some rows could not be updated in place")

// inPlace decides for all of a table's pieces in the batch. Those of rows that collide could wait for each other, which a flip must not.
func (b *batch) inPlace(p piece) bool {
	t := p.table
	chosen, known := b.updated[t]
	if !known {
		until, _ := b.replaceUntil.Load(t.target.OID)
		resting, _ := until.(time.Time)
		chosen = len(p.keys) >= inPlaceKeys && t.updatable() && time.Now().After(resting) && (!b.awaited || !t.collides() || p.whole)
		b.updated[t] = chosen
	}
	return chosen
}

func (t *table) updatable() bool {
	return !t.keyless() && t.exact() && !t.Confined && !t.Carried && len(t.values()) > 0 &&
		!slices.ContainsFunc(t.Key, func(c column) bool { return c.Generated || !c.Builtin })
}

// values returns the stored columns that are not in the key.
func (t *table) values() []column {
	return slices.DeleteFunc(t.stored(), func(c column) bool {
		return slices.ContainsFunc(t.Key, func(k column) bool { return k.Num == c.Num })
	})
}

func (b *batch) update(p piece) {
	t := p.table
	b.start(func(source, target *pgx.Conn) error {
		b.options.at("relay/piece")
		among := t.keyAmong(p.keys)
		piped, err := b.pipe(source, beginAt(b.exported)+byIndex+t.openSource()+t.copyOut(among)+t.digest(t.source, among)+`COMMIT`,
			target, beginPiece+t.openTarget()+b.inserting(t, t.update(p.keys))+t.digest(t.target, among)+b.commit())
		rest := func(d time.Duration) { b.replaceUntil.Store(t.target.OID, time.Now().Add(d)) }
		switch {
		case err == nil:
			b.compareDigests([]piece{p}, piped)
			if t.noteSize(piped.copies[0]); 2*piped.inserted > piped.copies[0].rows {
				rest(afterInserts)
			}
		case endsSession(err):
		case passing(err):
			rest(afterALock)
		default:
			slog.Info("the relay deletes and inserts a table's rows from now on", "table", t.Name, "error", err)
			rest(afterAnError)
			return errNotInPlace
		}
		return err
	})
}

// update takes a COPY of the source's rows for some keys. They pass through a table that lasts with the connection. It has none of the
// application's types, since DDL on those would reach it. Tables with the same columns share one. It is emptied by hand, because
// ON COMMIT would lock and truncate all of the connection's at each commit. The subquery fixes the order of the join, whatever the statistics say.
func (t *table) update(keys []string) string {
	own := func(c column) bool { return strings.Contains(c.Type, ".") }
	declared := list(t.stored(), ", ", func(_ int, c column) string {
		if own(c) {
			return c.Name + ` text`
		}
		return c.Name + ` ` + c.Type
	})
	came := fmt.Sprintf(`pg_temp.cleave_came_%.16x`, sha256.Sum256([]byte(declared)))
	value := func(_ int, c column) string {
		if own(c) {
			return c.read("c." + c.Name)
		}
		return "c." + c.Name
	}
	match := list(t.Key, " AND ", func(_ int, c column) string { return c.equals("c." + c.Name) })
	return fmt.Sprintf(`SELECT cleave.temporary_ddl(%[2]s) WHERE to_regclass('%[1]s') IS NULL; COPY %[1]s FROM STDIN %[3]s; %[4]s
		SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off;
		WITH kept AS (UPDATE ONLY %[5]s t SET (%[6]s) = ROW(%[7]s)
			FROM %[1]s c, LATERAL (SELECT t.ctid FROM ONLY %[5]s t WHERE %[8]s OFFSET 0) found WHERE t.ctid = found.ctid RETURNING c.ctid)
		INSERT INTO %[5]s (%[9]s) OVERRIDING SYSTEM VALUE SELECT %[10]s FROM %[1]s c WHERE c.ctid NOT IN (TABLE kept);
		SELECT cleave.temporary_ddl('TRUNCATE %[1]s') WHERE pg_table_size('%[1]s') > %[11]d; DELETE FROM %[1]s; `,
		came, literal.Text(fmt.Sprintf(`CREATE TABLE %s (%s)`, came, declared)), t.copyFormat(),
		t.delete(t.keyIn(fmt.Sprintf(`(SELECT unnest(%s::text[]) COLLATE "C" AS key EXCEPT SELECT %s FROM %s t)`, arrayLiteral(keys), t.source.KeyText, came))),
		t.Name, names(t.values()), list(t.values(), ", ", value), match, names(t.stored()), list(t.stored(), ", ", value), mostCameBytes)
}
