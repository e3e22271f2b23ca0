package analyze

import (
	"slices"
	"strings"
	"sync"

	"cleave/internal/sql/catalog"
)

const (
	generationBytes = 48 << 20 // a shelf holds two generations
	longKeyBytes    = 32 << 10
	maxKeyBytes     = 1 << 20
)

// Cache analyses statements against one catalog, and remembers the plans by shape. It is safe for concurrent use.
type Cache struct {
	catalog          *catalog.Catalog
	bodies           sync.Map // *catalog.Function -> body
	keptKeywords     sync.Map // by function
	hands            bool
	heads            bool
	handing, heading func() *Cache

	Copies sync.Map // lets another package keep its work on a function

	storedTime  func() storedTime
	pidUses     func() pidUses
	outsiders   func() outsiders
	idSources   func() map[*catalog.Relation][]*catalog.Relation
	columnNames func() map[string]holdings
	code        func() map[string]namedCode
	hasXminView func() bool
	xminCode    sync.Map // a key of code -> whether that may read xmin

	mu      sync.RWMutex
	shelves [2]shelf // for short keys and for long ones, so that a bulk load drives out no ordinary plan
}

// A shelf's entry moves to the young generation when it is used. When that is full, the old one is dropped.
type shelf struct {
	young, old map[string]*entry
	youngBytes int
}

// entry is the analysis of a query string. If it depended on some of the literals, as it does for nextval('s'), the
// shape's entry only lists those, and the plans are under the shape followed by their text.
type entry struct {
	pinned []int
	parts  []part
	weight int // of its plans
}

// part is one statement of a query string, which ends at the semicolon with the ordinal end, or with the string.
type part struct {
	begin, end int // counts of the semicolons before it starts and before it ends
	plan       *Plan
	fresh      *Plan // a copy without memos, if it may outlast its catalog
}

// NewCache returns an empty cache.
func NewCache(c *catalog.Catalog) *Cache {
	cache := &Cache{
		catalog:     c,
		columnNames: sync.OnceValue(func() map[string]holdings { return columnNames(c) }),
	}
	cache.code, cache.hasXminView = sync.OnceValue(cache.findCode), sync.OnceValue(cache.findXminView)
	cache.handing, cache.heading = sync.OnceValue(cache.newHanding), sync.OnceValue(cache.newHeading)
	cache.idSources, cache.outsiders = sync.OnceValue(cache.findIDSources), sync.OnceValue(cache.findOutsiders)
	cache.pidUses, cache.storedTime = sync.OnceValue(cache.findPIDUses), sync.OnceValue(cache.findStoredTime)
	return cache
}

// Catalog returns the catalog that the plans refer to.
func (c *Cache) Catalog() *catalog.Catalog { return c.catalog }

// Get splits a query string and analyses its statements, given the effective search_path. A string with no statement
// gives none. Errors are *pgconn.PgError.
func (c *Cache) Get(sql string, path []string) ([]Statement, error) {
	var buffer [512]byte
	key := buffer[:0]
	for _, schema := range path {
		key = append(append(key, schema...), 0)
	}
	key = appendShape(append(key, 0), sql)
	shape := len(key)

	e := c.find(key)
	if e != nil && e.pinned != nil {
		e = c.find(appendPinned(key, sql, e.pinned))
	}
	if e == nil {
		parts, pinned, err := c.analyze(sql, slices.Clone(path))
		if err != nil {
			return nil, err
		}
		if pinned != nil {
			c.put(string(key[:shape]), &entry{pinned: pinned})
			key = appendPinned(key, sql, pinned)
		}
		e = &entry{parts: parts}
		for _, p := range parts {
			e.weight += p.plan.Weight()
		}
		e = c.put(string(key), e)
	}
	return e.statements(sql), nil
}

func appendPinned(key []byte, sql string, pinned []int) []byte {
	for n, t := range literalsOf(sql) {
		if _, ok := slices.BinarySearch(pinned, n); ok {
			key = append(append(key, 0), sql[t.start:t.end]...)
		}
	}
	return key
}

func (c *Cache) find(key []byte) *entry {
	s := &c.shelves[min(len(key)/longKeyBytes, 1)]
	c.mu.RLock()
	e, young := s.young[string(key)]
	if !young {
		e = s.old[string(key)]
	}
	c.mu.RUnlock()
	if e != nil && !young {
		c.put(string(key), e)
	}
	return e
}

// put returns the entry to use. Sessions that have analysed a statement at once end up with one plan, and so one set of memos.
func (c *Cache) put(key string, e *entry) *entry {
	if len(key) > maxKeyBytes {
		return e
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.shelves[min(len(key)/longKeyBytes, 1)]
	if earlier := s.young[key]; earlier != nil && earlier.parts != nil && e.parts != nil {
		return earlier
	}
	if s.youngBytes > generationBytes {
		s.old, s.young, s.youngBytes = s.young, nil, 0
	}
	if s.young == nil {
		s.young = map[string]*entry{}
	}
	s.young[key] = e
	s.youngBytes += len(key) + max(e.weight, planBytes+8*len(e.pinned))
	return e
}

// statements cuts sql, which has the entry's shape, into the entry's parts.
func (e *entry) statements(sql string) []Statement {
	statements := make([]Statement, len(e.parts))
	if len(e.parts) == 1 && strings.IndexByte(sql, ';') < 0 {
		statements[0] = Statement{SQL: sql, Plan: e.parts[0].plan}
		return statements
	}
	bounds := semicolons(make([]int, 0, 16), sql)
	for i, p := range e.parts {
		start := 0
		if p.begin > 0 {
			start = bounds[p.begin-1] + 1
		}
		statements[i] = Statement{SQL: sql[start:bounds[p.end]], Offset: start, Plan: p.plan}
	}
	return statements
}

// semicolons appends the place of each semicolon, and then the end of sql.
func semicolons(bounds []int, sql string) []int {
	for t := next(sql, 0); t.kind != endToken; t = next(sql, t.end) {
		if sql[t.start] == ';' {
			bounds = append(bounds, t.start)
		}
	}
	return append(bounds, len(sql))
}

func (c *Cache) analyze(sql string, path []string) (parts []part, pinned []int, err error) {
	trees, err := Parse(sql)
	if err != nil {
		return nil, nil, err
	}
	bounds := semicolons(nil, sql)
	literals := 0
	for _, tree := range trees {
		start, end := int(tree.StmtLocation), int(tree.StmtLocation+tree.StmtLen)
		if tree.StmtLen == 0 {
			end = len(sql)
		}
		a := newAnalysis(c, path)
		a.top(tree.Stmt)
		p := part{plan: a.plan}
		p.begin, _ = slices.BinarySearch(bounds, start)
		p.end, _ = slices.BinarySearch(bounds, end)
		parts = append(parts, p)

		text := sql[start:end]
		fixed := truisms(text)
		p.plan.Shape, p.plan.State.Respell = shapeOf(text, fixed), p.plan.State.Respell || namesSystemUser(text)
		for n, t := range literalsOf(text) {
			if a.pinAll || a.pinned[start+t.start] || slices.Contains(fixed, t.start) {
				pinned = append(pinned, literals)
			} else if a.values[start+t.start] {
				p.plan.values = append(p.plan.values, n)
			}
			literals++
		}
		if p.plan.mayOutlast() {
			parts[len(parts)-1].fresh = new(*p.plan)
		}
	}
	return parts, pinned, nil
}

// shapeOf keeps only the digits at these places.
func shapeOf(sql string, kept []int) string {
	shape := appendShape(nil, sql)
	var marks []byte
	for _, t := range literalsOf(sql) {
		if marks = append(marks, '?'); slices.Contains(kept, t.start) {
			marks[len(marks)-1] = sql[t.start]
		}
	}
	for i, c := range shape {
		if tokenKind(c) <= stringToken {
			if shape[i] = '?'; len(marks) > 0 {
				shape[i], marks = marks[0], marks[1:]
			}
		}
	}
	return withoutUnusualConstants(strings.ReplaceAll(string(shape), timeWordMark, ""), "?")
}

// withoutUnusualConstants hides those such as N'text', X'1F' and 1_000, which a plan's key keeps.
func withoutUnusualConstants(shape, mark string) string {
	var hidden []byte
	copied := 0
	for t := next(shape, 0); t.kind != endToken; t = next(shape, t.end) {
		text := shape[t.start:t.end]
		isNumber := isDigit(text[0]) || text[0] == '.' && isDigit(at(text, 1))
		if t.kind == otherToken && (isNumber || at(text, 1) == '\'' && text[0] != '"' || strings.HasPrefix(strings.ToLower(text), "u&'")) {
			hidden, copied = append(append(hidden, shape[copied:t.start]...), mark...), t.end
		}
	}
	return string(hidden) + shape[copied:]
}
