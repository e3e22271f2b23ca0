package analyze

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// storedTime is how the whole schema's code reads the time. Its flags are as in Time.
type storedTime struct {
	spells, statement bool
	own               []*catalog.Relation // whose own code has a keyword that no store replaces
	unshared          []*catalog.Relation // beside which a function may run one

	anyText           bool                // a function runs a text that cannot be known, and so counts as having a keyword
	anywhere          bool                // code that has a keyword may run in any store
	tables, defaulted []*catalog.Relation // those beside which such code runs, and those that have one in a default that IsSpelled
}

// KeywordOn says whether a keyword such as CURRENT_TIMESTAMP may run in the store that has some of the tables. Defaults says whether
// those count that can be written into an INSERT.
func (c *Cache) KeywordOn(has func(*catalog.Relation) bool, defaults bool) bool {
	stored := c.storedTime()
	return stored.anywhere || slices.ContainsFunc(stored.tables, has) || defaults && slices.ContainsFunc(stored.defaulted, has)
}

// RunsAnyText says whether a function of the application runs a text that could have a keyword unseen.
func (c *Cache) RunsAnyText() bool { return c.storedTime().anyText }

// OwnClockOn is KeywordOn for the keywords that no store replaces.
func (c *Cache) OwnClockOn(has func(*catalog.Relation) bool) bool {
	return slices.ContainsFunc(c.storedTime().own, has)
}

// UnsharedOn is OwnClockOn, and also counts the functions that may have such a keyword.
func (c *Cache) UnsharedOn(has func(*catalog.Relation) bool) bool {
	return c.OwnClockOn(has) || slices.ContainsFunc(c.storedTime().unshared, has)
}

func (c *Cache) mayKeepKeyword(f *catalog.Function) bool {
	if !c.hasKeyword(f) || f.Extension == "moddatetime" {
		return false
	}
	return f.Extension != "" || f.Language != "sql" && f.Language != "plpgsql" || c.keepsKeyword(f) ||
		strings.Contains(strings.ToLower(f.Source), "query_to_xml") || slices.ContainsFunc(c.body(f).strings, defines.MatchString)
}

func (c *Cache) findStoredTime() (found storedTime) {
	for _, f := range c.catalog.AllFunctions() {
		if f.Builtin || f.Schema == "pg_catalog" {
			continue
		}
		if found.note(f.Uses) >= catalog.KeywordClock || f.Result != "trigger" && c.hasKeyword(f) {
			found.add(c.namedBy(f))
		}
		if c.mayKeepKeyword(f) {
			found.unshared = append(found.unshared, c.namedBy(f)...)
		}
		found.anyText = found.anyText || f.Extension == "" && f.Language == "plpgsql" && runsDynamicSQL.MatchString(f.Source) && c.body(f).pieces == anyText
		found.spells, found.statement = found.spells || spellsTime.MatchString(f.Source), found.statement || StatementTime.MatchString(f.Source)
	}
	for _, r := range c.catalog.Relations {
		clock, tables := c.clockOn(r, &found), []*catalog.Relation{r}
		if r.Kind == catalog.View {
			clock, tables = max(clock, found.note(r.Query)), r.Query.Reads
		}
		if clock >= catalog.KeywordClock {
			found.add(tables)
		}
		for i := 0; clock == catalog.OwnClock && i < len(tables); i++ {
			found.own = append(found.own, tables[i].Root)
		}
	}
	return found
}

// clockOn notes a relation's own code, and returns the most demanding way in which that reads the time.
func (c *Cache) clockOn(r *catalog.Relation, found *storedTime) catalog.Clock {
	clock, _ := c.catalog.CheckClock(r.Name)
	clock = max(clock, found.note(r.Policies), found.note(r.Rules))
	for _, column := range r.Columns {
		if IsSpelled(column) {
			found.defaulted = append(found.defaulted, r.Root)
		} else if column.Default != nil {
			clock = max(clock, found.note(*column.Default))
		}
	}
	for _, check := range r.Checks {
		clock = max(clock, found.note(check.Uses))
	}
	for _, trigger := range r.Triggers {
		if clock = max(clock, found.note(trigger.When)); c.hasKeyword(trigger.Function) {
			clock = max(clock, catalog.KeywordClock)
		}
		if c.mayKeepKeyword(trigger.Function) {
			found.unshared = append(found.unshared, r.Root)
		}
	}
	return clock
}

func (t *storedTime) note(d catalog.Dependencies) catalog.Clock {
	t.spells = t.spells || d.Spells
	t.statement = t.statement || slices.ContainsFunc(d.Functions, func(f *catalog.Function) bool { return f.Name == "statement_timestamp" })
	return d.Clock
}

// add takes the relations of some code that has a keyword, and runs where they are.
func (t *storedTime) add(relations []*catalog.Relation) {
	for _, r := range relations {
		t.tables, t.anywhere = append(t.tables, r.Root), t.anywhere || r.Kind == catalog.View
	}
	t.anywhere = t.anywhere || len(relations) == 0
}

// namedBy returns the relations that a function's own statements may name, under any search_path.
func (c *Cache) namedBy(f *catalog.Function) []*catalog.Relation {
	names := map[string]bool{}
	if f.Language == "sql" || f.Language == "plpgsql" {
		for _, tree := range c.body(f).statements {
			for _, n := range Find[*pg.RangeVar](tree) {
				names[n.Relname] = true
			}
		}
	}
	named := slices.DeleteFunc(slices.Clone(c.catalog.Relations), func(r *catalog.Relation) bool { return !names[r.Name] })
	return slices.Concat(named, f.Uses.Reads, f.Uses.Writes)
}

func (c *Cache) hasKeyword(f *catalog.Function) bool {
	if !TimeKeyword.MatchString(f.Source) {
		return f.Extension == "moddatetime"
	} else if f.Language != "sql" && f.Language != "plpgsql" {
		return true
	}
	b := c.body(f)
	return slices.ContainsFunc(b.strings, TimeKeyword.MatchString) || b.hasKeyword()
}

// keepsKeyword says whether a function has one that the stores do not replace.
func (c *Cache) keepsKeyword(f *catalog.Function) bool {
	if f.Shared == "" {
		return false
	}
	keeps, known := c.keptKeywords.Load(f)
	if !known {
		shared := *f
		shared.Source = f.Shared
		keeps = parseBody(&shared).hasKeyword()
		c.keptKeywords.Store(f, keeps)
	}
	return keeps == true
}

func (b body) hasKeyword() bool {
	return slices.ContainsFunc(b.statements, func(tree *pg.Node) bool {
		return slices.ContainsFunc(Find[*pg.SQLValueFunction](tree), func(n *pg.SQLValueFunction) bool { return clockOf(n) != catalog.NoClock })
	})
}
