package replicate

import (
	"cmp"
	"fmt"
	"slices"

	"cleave/internal/pg/literal"
)

// Statements carry their values as literals, because COPY takes no parameters and a whole transaction goes in one
// message. In all of them the table is called t.

// The planner knows little about lists of keys and freshly loaded tables, so each statement says how it is to be run.
const (
	byIndex = `SET LOCAL enable_seqscan = off; `
	byScan  = `SET LOCAL enable_seqscan = on; SET LOCAL enable_nestloop = off;
		SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off; `
)

func arrayLiteral(items []string) string { return literal.Text(literal.Array(items)) }

// open also bounds the transaction's later waits, as for an index that DDL has locked. A writer may wait for its fellows too.
func (t *table) open(in end, mode string) string {
	return fmt.Sprintf(`SET LOCAL lock_timeout = '1s'; SELECT cleave.open_table(%d, %d, '%s', %t); `, in.OID, in.Version, mode, t.Confined)
}

// take is open in the target, in a mode that shuts autovacuum out. That gives way only to a waiter that has checked for deadlocks.
func (t *table) take(mode string) string {
	return `SET LOCAL deadlock_timeout = '20ms'; ` + t.open(t.target, mode) + `SET LOCAL deadlock_timeout TO DEFAULT; `
}

func (t *table) openSource() string {
	return t.open(t.source, "ACCESS SHARE") + `SET LOCAL lock_timeout = '100ms'; `
}

func (t *table) openTarget() string { return t.open(t.target, "ROW EXCLUSIVE") }

// A transaction that reads a confined table creates temporary ones, so it cannot be READ ONLY from its start.
const beginReading = `BEGIN ISOLATION LEVEL REPEATABLE READ; `

func beginAt(exported string) string {
	return beginReading + `SET TRANSACTION SNAPSHOT ` + literal.Text(exported) + `; `
}

func (t *table) copyFormat() string {
	if slices.ContainsFunc(t.stored(), func(c column) bool { return !c.Binary }) {
		return "(FORMAT text)"
	}
	return "(FORMAT binary)"
}

// readable is a condition for rows that does not fail on a view that has not been filled.
func (t *table) readable(where string) string {
	if t.Unfilled {
		return "false"
	}
	return where
}

func (t *table) copyOut(where string) string {
	where = t.readable(where)
	if t.Confined {
		return t.staging(t.source, fmt.Sprintf(`SELECT concat(%s), NULL FROM ONLY %s t WHERE %s`, t.image(), t.relation(), where)) +
			`COPY (` + unstage + `) TO STDOUT (FORMAT binary); `
	}
	return fmt.Sprintf(`COPY (SELECT %s FROM ONLY %s t WHERE %s) TO STDOUT %s; `, printed(t.stored()), t.Name, where, t.copyFormat())
}

func (t *table) copyIn() string {
	if t.Confined {
		return openStage + `COPY ` + stage + ` FROM STDIN (FORMAT binary); ` + t.asOwner(t.target,
			`WITH staged AS (`+unstage+`) `+t.insertImages(`(SELECT key::text[] AS image FROM staged OFFSET 0)`))
	}
	return fmt.Sprintf(`COPY %s (%s) FROM STDIN %s; `, t.Name, names(t.stored()), t.copyFormat())
}

func (t *table) delete(where string) string {
	return fmt.Sprintf(`DELETE FROM ONLY %s t WHERE %s; `, t.relation(), where)
}

func (t *table) deleteAmong(keys []string) string {
	return t.asOwner(t.target, t.delete(t.keyAmong(keys)))
}

// image is the row's stored values, as an array of texts.
func (t *table) image() string {
	return `ARRAY[` + list(t.stored(), ", ", func(_ int, c column) string {
		return fmt.Sprintf(`CASE WHEN num_nulls(t.%s) = 0 THEN concat(%s) COLLATE "C" END`, c.Name, c.printed())
	}) + `]`
}

// insertImages inserts a row for each one of a relation that has a column named image. It ends a statement that goes through asOwner:
// once every image is read, a confined table's code gets its owner's settings.
func (t *table) insertImages(images string) string {
	values := fmt.Sprintf(`SELECT %s FROM %s came`,
		list(t.stored(), ", ", func(i int, c column) string { return c.read(fmt.Sprintf(`image[%d]`, i+1)) + ` AS ` + c.Name }), images)
	if t.Confined {
		values = fmt.Sprintf(`WITH typed AS MATERIALIZED (%s) SELECT * FROM typed
			WHERE (SELECT cleave.set_locally(CASE WHEN count(*) > 0 THEN cleave.owners_settings(%d) END) IS NOT NULL FROM typed)`, values, t.target.OID)
	}
	return fmt.Sprintf(`INSERT INTO %s AS t (%s) OVERRIDING SYSTEM VALUE %s`, t.relation(), names(t.stored()), values)
}

// keyPart is the value of the key's ith column in an outbox key.
func (t *table) keyPart(key string, i int) string {
	if len(t.Key) > 1 {
		key = fmt.Sprintf(`(%s::text[])[%d]`, key, i+1)
	}
	return t.Key[i].read(key)
}

// collated gives a value the collation of the key's index.
func (c column) collated(value string) string {
	if c.Collation == "" {
		return value
	}
	return fmt.Sprintf(`(%s COLLATE %s)`, value, c.Collation)
}

// equals compares a column of the key in row t with a value, as its index does.
func (c column) equals(value string) string {
	operand := cmp.Or(c.Operand, c.Type)
	return fmt.Sprintf(`t.%s::%s::%s %s %s`, c.Name, c.Type, operand, c.Equals, c.collated(value+"::"+operand))
}

// keyIn matches the rows whose keys are in a relation with a column named key, by one index probe each. Equal keys that
// print differently, such as 1.0 and 1.00, count as different, so that no row belongs to two pieces.
func (t *table) keyIn(keys string) string {
	match := list(t.Key, " AND ", func(i int, c column) string { return c.equals(t.keyPart("c.key", i)) })
	if !t.exact() {
		match += ` AND c.key = ` + t.source.KeyText
	}
	return fmt.Sprintf(`t.ctid = ANY (ARRAY(SELECT found.ctid FROM %s c, LATERAL (SELECT t.ctid FROM ONLY %s t WHERE %s OFFSET 0) found))`,
		keys, t.relation(), match)
}

func (t *table) keyAmong(keys []string) string {
	if c := t.Key[0]; len(t.Key) == 1 && c.Exact {
		// The subquery keeps the planner from estimating each key.
		return fmt.Sprintf(`t.%s::%s = ANY (%s)`, c.Name, c.Type, c.collated(fmt.Sprintf(`(SELECT %s::%s[])::%[2]s[]`, arrayLiteral(keys), c.Type)))
	}
	return t.keyIn(fmt.Sprintf(`(SELECT unnest(%s::text[]) AS key)`, arrayLiteral(keys)))
}

// tally applies the net effect of a keyless table's changes. It continues a WITH list that defines changes (key, n).
// A change that finds no row casts doubt on the table, and so does a row that is not stored as it came. A confined table's owner cannot
// note that, and leaves it for afterTally. It also prints under settings of its own by then, so its rows are only counted.
func (t *table) tally() string {
	doubts, hash := `cleave.doubts (relation)`, func(image string) string { return `hash_array(` + image + `)::numeric` }
	if t.Confined {
		doubts, hash = stage+` (n)`, func(string) string { return `1` }
	}
	return fmt.Sprintf(`,
		net AS MATERIALIZED (
			SELECT %[2]s AS image, sum(n) AS n FROM (SELECT key::text[] AS f, n FROM changes OFFSET 0) c
			GROUP BY 1 HAVING sum(n) <> 0),
		gone AS (
			DELETE FROM ONLY %[1]s WHERE ctid = ANY (ARRAY(
				SELECT place FROM (
					SELECT t.ctid AS place, net.n, row_number() OVER (PARTITION BY net.image) AS nth
					FROM ONLY %[1]s t JOIN net ON net.image = %[3]s AND net.n < 0
					WHERE EXISTS (SELECT FROM net WHERE n < 0)) alike
				WHERE nth <= -n))
			RETURNING 1),
		stored AS (%[4]s RETURNING %[7]s AS hash)
		INSERT INTO %[5]s SELECT %[6]d WHERE (SELECT count(*) FROM gone) < (SELECT -sum(n) FROM net WHERE n < 0)
			OR (SELECT sum(hash) FROM stored) IS DISTINCT FROM (SELECT sum(n * %[8]s) FROM net WHERE n > 0); `,
		t.relation(), t.parkedImage(), t.image(), t.insertImages(`(SELECT image, generate_series(1, n) FROM net WHERE n > 0 AND (SELECT count(*) FROM gone) >= 0)`), // so that the deletes come first
		doubts, t.target.OID, hash(t.image()), hash("image"))
}

// parkedImage is image for an outbox entry f, which may be older than some columns.
func (t *table) parkedImage() string {
	return `ARRAY[` + list(t.stored(), ", ", func(_ int, c column) string {
		if c.Fill == nil {
			return fmt.Sprintf(`f[%d]`, c.Num)
		}
		return fmt.Sprintf(`CASE WHEN cardinality(f) < %d THEN %s ELSE f[%[1]d] END`, c.Num, literal.Text(*c.Fill))
	}) + `] COLLATE "C"`
}

func (t *table) afterTally() string {
	if !t.Confined {
		return ""
	}
	return fmt.Sprintf(`WITH staged AS (%s) SELECT cleave.doubt(%d) FROM staged; `, unstage, t.target.OID)
}

func (t *table) tallyPiece(p piece) string {
	counts := make([]string, len(p.counts))
	for i, n := range p.counts {
		counts[i] = fmt.Sprint(n)
	}
	return byScan + t.asOwner(t.target, fmt.Sprintf(`WITH changes (key, n) AS (SELECT * FROM unnest(%s::text[], %s::int[]))`,
		arrayLiteral(p.keys), arrayLiteral(counts))+t.tally()) + t.afterTally()
}

// settle uses up a table's parked changes. With a key, their rows are deleted, to be read again. With none, they are
// applied, but for those that their page's chunk already showed.
func (t *table) settle() string { return t.settleSome(fmt.Sprint(`relation = `, t.target.OID)) }

func (t *table) settleSome(which string) string {
	if t.keyless() {
		return byScan + t.usingKeys(taking(which)+fmt.Sprintf(`firsts AS (SELECT array_agg(n ORDER BY n) FROM cleave.chunks WHERE relation = %[1]d), changes AS (
			SELECT p.key, p.n FROM taken p
			LEFT JOIN cleave.loads l ON l.relation = %[1]d
			LEFT JOIN cleave.chunks c ON c.relation = %[1]d AND c.n = (TABLE firsts)[width_bucket(least(p.page / l.chunk_pages, l.chunks)::int, (TABLE firsts))]
			WHERE pg_visible_in_snapshot(p.xid, c.snapshot) IS NOT TRUE)`, t.target.OID), "changes", t.tally()) + t.afterTally()
	}
	return byIndex + t.usingKeys(t.notingMissing(which), "stale", t.delete(t.keyIn("stale")))
}

func taking(which string) string {
	return fmt.Sprintf(`WITH taken AS (DELETE FROM cleave.parked WHERE %s RETURNING *), `, which)
}

// notingMissing is a WITH list that moves some parked keys to cleave.missing. Its item stale has them.
func (t *table) notingMissing(which string) string {
	return taking(which) + fmt.Sprintf(`stale AS MATERIALIZED (SELECT DISTINCT key, 0 AS n FROM taken ORDER BY key),
		noted AS (INSERT INTO cleave.missing (relation, key) SELECT %d, key FROM stale ORDER BY length(key), key) `, t.target.OID)
}

// deleteMissing deletes the rows at some places, if their keys are among some of cleave.missing.
func (t *table) deleteMissing(places, numbers []string) string {
	stale := fmt.Sprintf(`WITH stale AS MATERIALIZED (SELECT m.key, 0 AS n FROM unnest(%s::bigint[]) wanted,
		LATERAL (SELECT key FROM cleave.missing WHERE relation = %d AND n = wanted OFFSET 0) m) `, arrayLiteral(numbers), t.target.OID)
	// The planner must not join the two lists row by row, whatever it takes their lengths to be.
	return byIndex + t.usingKeys(stale, "stale", t.delete(fmt.Sprintf(`t.ctid = ANY (ARRAY(
		SELECT place FROM (
			SELECT place, bool_or(place IS NULL) OVER (PARTITION BY key) AS missing FROM (
				SELECT t.ctid AS place, (%s) COLLATE "C" AS key FROM ONLY %s t WHERE t.ctid = ANY (%s::tid[])
				UNION ALL SELECT NULL, key COLLATE "C" FROM stale) listed) paired
		WHERE missing AND place IS NOT NULL))`, t.source.KeyText, t.relation(), arrayLiteral(places))))
}
