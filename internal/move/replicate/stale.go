package replicate

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// The rows that changed during a copy must go before its indexes are built, so there is no index to find them by. A join would be one statement,
// which nothing can slow or resume. So the parked keys are noted as missing, the mover keeps their hashes, and it reads the hashes of the table's
// keys a run of pages at a time. A row whose hash it knows is deleted if its key is that missing one, so no collision can cost a row.

// placeBits is how much of a missing key's hash gives way to its place in its round. One round takes 256 MB at most, and reads the whole table.
const placeBits = 25

// staleKeys is one round's missing keys: their hashes, each with its place, in order.
type staleKeys struct {
	first  int64 // the number that place 0 has in cleave.missing
	hashes []uint64
}

// numbers appends those in cleave.missing of the keys that may have a hash.
func (k *staleKeys) numbers(found []string, hash uint64) []string {
	i, _ := slices.BinarySearch(k.hashes, hash>>placeBits<<placeBits)
	for ; i < len(k.hashes) && k.hashes[i]>>placeBits == hash>>placeBits; i++ {
		found = append(found, strconv.FormatInt(k.first+int64(k.hashes[i]&(1<<placeBits-1)), 10))
	}
	return found
}

func keyHash(key string) string { return `hashtextextended((` + key + `) COLLATE "C", 0)` }

// staleBasis names the load's mark in cleave.sweeps, which has the next page and its round's first key.
func (l *load) staleBasis() string { return fmt.Sprint("stale rows ", l.Generation) }

// deleteStale leaves a subset of one version of the table. The relay must have passed the last chunk's snapshot. Once there is a mark, the pages
// before it have been cleared of the missing keys, so no more may be added.
func (s *session) deleteStale(t *table, l *load) error {
	var page, first, least, last, pages, pageBytes int64
	if err := s.to.pool.QueryRow(s.ctx, `SELECT coalesce(max(pages[1]), 0), coalesce(max(pages[2]), 0) FROM cleave.sweeps WHERE relation = $1 AND basis = $2`,
		l.Relation, l.staleBasis()).Scan(&page, &first); err != nil {
		return err
	}
	if first == 0 {
		if err := s.noteParkedAsMissing(t, l); err != nil {
			return err
		}
	}
	if err := s.to.pool.QueryRow(s.ctx, `SELECT coalesce(min(n), 1), coalesce(max(n), 0) FROM cleave.missing WHERE relation = $1`, l.Relation).Scan(&least, &last); err != nil || last == 0 {
		return err
	}
	if err := s.to.pool.QueryRow(s.ctx, `SELECT coalesce(pg_relation_size($1::oid), 0) / page, page FROM CAST(current_setting('block_size') AS int) page`,
		l.Relation).Scan(&pages, &pageBytes); err != nil {
		return err
	}
	step := max(min(s.options.chunkBytes, gentleBytes)/pageBytes, 1)
	for first = max(first, least); first <= last; first, page = first+s.options.staleKeys, 0 {
		keys, err := s.readStaleKeys(l, first)
		for err == nil && page < pages && len(keys.hashes) > 0 {
			var runs errgroup.Group
			spared, parallel := s.targetIsFree(), s.throttle.width()
			if spared {
				parallel = s.options.Workers
			}
			for ; parallel > 0 && page < pages; parallel, page = parallel-1, page+step {
				from := page
				runs.Go(func() error {
					return s.pass(l, cost{spared: spared}, func() (int64, error) { return s.deleteStaleIn(s.latest(t), l, keys, from, from+step) })
				})
			}
			if err = runs.Wait(); err == nil {
				err = s.markStale(l, page, first)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markStale need not wait for the log: the deletes before it have, and a lost mark costs only time.
func (s *session) markStale(l *load, page, first int64) error {
	err := s.write(fmt.Sprintf(`SET LOCAL synchronous_commit = off; INSERT INTO cleave.sweeps VALUES (%d, '%s', '{%d,%d}', 0)
		ON CONFLICT (relation) DO UPDATE SET basis = excluded.basis, pages = excluded.pages; `, l.Relation, l.staleBasis(), page, first) + l.require())
	if err == nil {
		s.meter.noteStep(l.Relation, "", 0, nil)
		s.options.at("backfill/stale-marked")
	}
	return err
}

// noteParkedAsMissing opens no table, so DDL hardly meets it, and its slices can be long.
func (s *session) noteParkedAsMissing(t *table, l *load) error {
	s.stale.Delete(l.Relation)
	p, err := s.measureParked(l)
	if err != nil {
		return err
	}
	pages := s.slicePages(l, longSlice)
	for which := range s.slicesOf(p, l, pages) {
		c := cost{bytes: p.bytesIn(pages), spared: p.entries < smallBatch || s.targetIsFree(), whole: true}
		if err := s.slice(t, l, c, func(t *table) string { return byIndex + t.notingMissing(which) + `SELECT; ` + l.require() }); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) readStaleKeys(l *load, first int64) (*staleKeys, error) {
	const atOnce = 1 << 18
	kept, _ := s.stale.Load(l.Relation)
	if keys, ok := kept.(*staleKeys); ok && keys.first == first { // no number is given twice
		return keys, nil
	}
	keys := &staleKeys{first: first}
	for from, end := first, first+s.options.staleKeys; from < end; {
		var packed []byte
		if err := s.to.pool.QueryRow(s.ctx, `SELECT string_agg(int8send((`+keyHash("key")+` >> $5 << $5) | (n - $6)), NULL), coalesce(max(n) + 1, $3)
			FROM (SELECT key, n FROM cleave.missing WHERE relation = $1 AND n >= $2 AND n < $3 ORDER BY n LIMIT $4) some_keys`,
			l.Relation, from, end, atOnce, placeBits, first).Scan(&packed, &from); err != nil {
			return nil, err
		}
		for hash := range slices.Chunk(packed, 8) {
			keys.hashes = append(keys.hashes, binary.BigEndian.Uint64(hash))
		}
	}
	slices.Sort(keys.hashes)
	s.stale.Store(l.Relation, keys)
	return keys, nil
}

// deleteStaleIn does that for a run of pages. Nothing adds rows to the table meanwhile, and a rewrite fails the load.
func (s *session) deleteStaleIn(t *table, l *load, keys *staleKeys, from, to int64) (rows int64, err error) {
	var read *cursor
	err = s.opened(s.to, t, t.target, func(conn *pgx.Conn) error {
		read = s.cursor(conn, t, t.target, fmt.Sprintf(`SELECT %s, count(*) FROM ONLY %s t WHERE t.ctid >= '(%d,0)' AND t.ctid < '(%d,0)'`,
			hashedRows(keyHash(t.source.KeyText)), t.relation(), from, to))
		return read.close()
	})
	if s.check(err) != nil {
		return 0, err
	}
	hashed, err := base64.StdEncoding.DecodeString(read.key)
	if err != nil {
		return 0, err
	}
	var places, numbers []string
	for row := range slices.Chunk(hashed, hashedRowBytes) {
		hash, place := splitHashedRow(row)
		if found := keys.numbers(numbers, hash); len(found) > len(numbers) {
			places, numbers = append(places, place.String()), found
		}
	}
	if len(places) > 0 {
		err = s.check(s.writeStep(l, t.openTarget()+t.deleteMissing(places, numbers)+l.require()))
	}
	return read.n / readsPerCopy, err
}
