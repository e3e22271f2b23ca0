package analyze

import (
	"slices"
	"strings"

	"cleave/internal/sql/catalog"
)

// Handing returns a cache whose plans leave out the AFTER triggers that a statement and its store's own cascades fire, and list them in Handed.
func (c *Cache) Handing() *Cache { return c.handing() }

func (c *Cache) newHanding() *Cache {
	handing := NewCache(c.catalog)
	handing.hands = true
	return handing
}

// Heading is Handing for the BEFORE triggers of each row too.
func (c *Cache) Heading() *Cache { return c.heading() }

func (c *Cache) newHeading() *Cache {
	heading := c.newHanding()
	heading.heads = true
	return heading
}

// Heads says whether a plan leaves BEFORE triggers to the router.
func (p *Plan) Heads() bool {
	return slices.ContainsFunc(p.Handed, func(t Trigger) bool { return t.Before })
}

// keepBeforeTriggers spares most statements a look at those.
func (a *analysis) keepBeforeTriggers() {
	p := a.plan
	tables := slices.Concat(p.Writes, p.Locks, p.Reads, p.Sequences)
	if !slices.ContainsFunc(tables, func(table *catalog.Relation) bool { return table.Group != tables[0].Group }) {
		p.BeforeTriggers = nil
	}
}

func (a *analysis) hands(s scope, t *catalog.Trigger) bool {
	return a.cache.hands && s.own && !s.stored && (!t.Before || t.Row && a.cache.heads) && !t.Instead && !t.Deferrable && t.Events&catalog.Truncate == 0
}

// MayInsert says whether the statement may add rows to one of its Writes.
func (p *Plan) MayInsert(table *catalog.Relation) bool { return slices.Contains(p.inserts, table) }

// AssignsTimes says whether a function may assign a text, which could be 'now', to a variable that holds a time.
func (c *Cache) AssignsTimes(f *catalog.Function) bool { return c.mayAssignText(f, c.body(f)) }

// Token is a piece of SQL or PL/pgSQL. Each character of an operator is one.
type Token struct {
	Start, End int
	Text       string // a name is as PostgreSQL folds it
	Word       bool   // it is a keyword, or a name without quotes
	Name       bool   // it is that, or a name in quotes
}

// Tokens returns a text's.
func Tokens(text string) (all []Token) {
	for t := next(text, 0); t.kind != endToken; t = next(text, t.end) {
		token := Token{Start: t.start, End: t.end, Text: text[t.start:t.end], Word: t.kind == wordToken}
		if token.Name = token.Word || t.kind == otherToken && text[t.start] == '"'; token.Name {
			token.Text = strings.Join(catalog.SplitName(token.Text), "") // "" has no part
		}
		all = append(all, token)
	}
	return all
}
