package analyze

import (
	"regexp"
	"slices"
	"strings"

	"cleave/internal/sql/catalog"
)

var (
	xminFragment = regexp.MustCompile(`(?is)\bxm[ia]?(['",%].*)?['",](in?|ax?|n|x)\b|\bu&['"]|\be'[^']*\\[xu01]|(^|['"{,])x(['",].*)?['",]m(in?|ax?)?(['",}]|$)`)
	runsItsText  = regexp.MustCompile(`^(query_to_xml|ts_stat|crosstab|connectby)`)
)

// MayLeadToXmin says whether dynamic SQL that is made of some texts could read xmin: by its name, pieces of it, or code that they name.
func (c *Cache) MayLeadToXmin(texts []string) bool {
	all := strings.Join(texts, ",")
	return QuotesXmin(all) || xminFragment.MatchString(all) || slices.ContainsFunc(c.codeNamedIn(all), func(name string) bool {
		leads, known := c.xminCode.Load(name)
		if !known {
			leads, _ = c.xminCode.LoadOrStore(name, c.leadsToXmin(name, map[string]bool{}))
		}
		return leads.(bool)
	})
}

// mayRunText says whether dynamic SQL that is made of some texts could run more, for which a quoted value would be code.
func (c *Cache) mayRunText(texts []string) bool {
	all := strings.ToLower(strings.Join(texts, ","))
	return slices.ContainsFunc(calledName.FindAllStringSubmatch(all, -1), func(m []string) bool {
		return runsItsText.MatchString(m[1]) || slices.ContainsFunc(c.code()[m[1]].functions, func(f *catalog.Function) bool { return runsDynamicSQL.MatchString(f.Source) })
	})
}

var calledName = regexp.MustCompile(`(\w+)"?\s*\(`)

// Strings returns the string constants of a statement, with their quotes.
func Strings(sql string) []string { return stringsOf(sql) }

// namedCode is the views and the application's functions that have one name, but for its case.
type namedCode struct {
	views     []*catalog.Relation
	functions []*catalog.Function
}

func (c *Cache) findCode() map[string]namedCode {
	code := map[string]namedCode{}
	for _, r := range c.catalog.Relations {
		if name := strings.ToLower(r.Name); !r.System && r.Kind == catalog.View {
			code[name] = namedCode{views: append(code[name].views, r)}
		}
	}
	for _, f := range c.catalog.AllFunctions() {
		if name := strings.ToLower(f.Name); !f.Builtin && f.Schema != "cleave" {
			code[name] = namedCode{code[name].views, append(code[name].functions, f)}
		}
	}
	return code
}

func (c *Cache) codeNamedIn(text string) []string {
	return slices.DeleteFunc(words.FindAllString(strings.ToLower(text), -1), func(word string) bool {
		_, named := c.code()[word]
		return !named
	})
}

func (c *Cache) leadsToXmin(name string, followed map[string]bool) bool {
	followed[name] = true
	a := newAnalysis(c, []string{"pg_catalog", "public"})
	for _, view := range c.code()[name].views {
		a.read(scope{path: a.plan.Path}, view, false)
	}
	for _, f := range c.code()[name].functions {
		a.function(scope{path: []string{"pg_catalog", f.Schema, "public"}}, f)
	}
	all := strings.Join(a.xmin.dynamic, ",")
	return a.plan.State.HidesXmin || a.plan.State.ComputesSQL || a.plan.Opaque && (QuotesXmin(all) || xminFragment.MatchString(all) ||
		slices.ContainsFunc(c.codeNamedIn(all), func(next string) bool { return !followed[next] && c.leadsToXmin(next, followed) }))
}

func (c *Cache) findXminView() bool {
	return slices.ContainsFunc(c.catalog.Relations, func(view *catalog.Relation) bool {
		return view.Query.Xmin && slices.ContainsFunc(view.Query.Reads, func(r *catalog.Relation) bool { return !r.System })
	})
}
