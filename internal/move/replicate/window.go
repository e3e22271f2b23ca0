package replicate

import (
	"cmp"
	"slices"
	"strings"
)

// A batch can be of any size, so its changes are merged a window at a time. A piece of a window is one worker's
// transaction, and is small enough to give way to DDL soon.
const (
	windowBytes   = 32 << 20
	minPieceKeys  = 250
	tableKeys     = 25 // what it costs to open a table and plan its statements, in keys
	maxPieceKeys  = 10_000
	earlyKeys     = 32_000 // of one table, handed on before their window is full
	pieceBytes    = 4 << 20
	keyBytes      = 200  // of a row, which cost as much as one more key
	collidingKeys = 2000 // that pay for the second pass of a table whose rows collide
)

// weight is what one of the table's rows costs the relay, in the keys of narrow ones.
func (t *table) weight() int { return 1 + int(t.rowBytes.Load())/keyBytes }

func (t *table) noteSize(c copySize) {
	if c.rows > 0 {
		t.rowBytes.Store(c.bytes / c.rows)
	}
}

func (p piece) weight() int { return len(p.keys) * p.table.weight() }

// origin is where a keyless table's row changed. It is kept only while the table is being copied.
type origin struct {
	xid  uint64
	page int64
}

// tallied is a keyless table's whole row.
type tallied struct {
	image string
	origin
}

// piece is some of one table's changes in a batch.
type piece struct {
	table *table
	whole bool // the table has no other piece in the batch
	keys  []string

	// For a table with no key, whose keys are whole rows:
	counts  []int64 // how many more such rows there are
	origins []origin
}

// bundle shares small pieces out among the workers, so that each needs one round trip and they end at about the same time.
func bundle(pieces []piece, workers int) [][]piece {
	total := 0
	for _, p := range pieces {
		total += tableKeys + p.weight()
	}
	n := min(len(pieces), max(min(total/(4*tableKeys)+1, workers), total/maxPieceKeys+1))
	bundles, costs := make([][]piece, n), make([]int, n)
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(b.weight(), a.weight()) })
	for _, p := range pieces {
		i := slices.Index(costs, slices.Min(costs))
		bundles[i], costs[i] = append(bundles[i], p), costs[i]+tableKeys+p.weight()
	}
	return bundles
}

// window merges outbox entries, so that a hot row costs one write.
type window struct {
	keys    map[*table]*keySet
	tallies map[*table]map[tallied]int64
	size    int
	bytes   int
	only    bool // the batch has no other window
}

// keySet is one table's keys in a window. A row is read as of the batch's snapshot, so once its key has been handed on,
// the key's later entries ask for nothing more.
type keySet struct {
	known map[string]struct{}
	fresh []string // not yet handed on
}

func newWindow() *window {
	return &window{keys: map[*table]*keySet{}, tallies: map[*table]map[tallied]int64{}}
}

func (w *window) full(keys int) bool { return w.size >= keys || w.bytes >= windowBytes }

// addKey returns pieces as soon as there are enough for the workers to start on.
func (w *window) addKey(t *table, key []byte, workers int) []piece {
	set := w.keys[t]
	if set == nil {
		set = &keySet{known: map[string]struct{}{}}
		w.keys[t] = set
	}
	if _, known := set.known[string(key)]; known {
		return nil
	}
	text := string(key)
	set.known[text], set.fresh = struct{}{}, append(set.fresh, text)
	w.size, w.bytes = w.size+1, w.bytes+len(key)
	if len(set.fresh) < earlyKeys || t.collides() {
		return nil
	}
	return set.take(t, workers, false)
}

// sortKeys gives integers their numeric order, so that a piece touches few pages.
func sortKeys(keys []string) {
	slices.SortFunc(keys, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) })
}

// take cuts the fresh keys so that there is work for each worker, unless splitting the table costs extra.
func (set *keySet) take(t *table, workers int, onlyWindow bool) (pieces []piece) {
	keys := set.fresh
	if set.fresh = nil; len(keys) == 0 {
		return nil
	}
	sortKeys(keys)
	size, weight := maxPieceKeys, t.weight()
	if !t.collides() || len(keys)*weight > collidingKeys {
		size = min(max(len(keys)*weight/workers+1, minPieceKeys), maxPieceKeys)
	}
	size = min((size-1)/weight+1, pieceBytes/(len(keys[len(keys)-1])+1)+1)
	for some := range slices.Chunk(keys, size) {
		pieces = append(pieces, piece{table: t, whole: onlyWindow && len(set.known) <= size, keys: some})
	}
	return pieces
}

func (w *window) addRow(t *table, row tallied, n int64) {
	if w.tallies[t] == nil {
		w.tallies[t] = map[tallied]int64{}
	}
	w.tallies[t][row] += n
	w.size, w.bytes = w.size+1, w.bytes+len(row.image)
}

// pieces returns what is left of the window.
func (w *window) pieces(workers int) (pieces []piece) {
	for t, set := range w.keys {
		pieces = append(pieces, set.take(t, workers, w.only)...)
	}
	for t, tally := range w.tallies {
		p := piece{table: t, whole: w.only && w.bytes <= pieceBytes}
		for row, n := range tally {
			if n != 0 {
				p.keys, p.counts, p.origins = append(p.keys, row.image), append(p.counts, n), append(p.origins, row.origin)
			}
		}
		pieces = append(pieces, p)
	}
	return pieces
}
