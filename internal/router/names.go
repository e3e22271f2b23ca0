package router

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
)

// PostgreSQL does not list an application's own settings, so the router must know their names to follow them. A name
// that a statement computes is noted by the store. For one that a function computes, the router tries every name that
// the schema or any client is known to read, and refuses to read a name that it did not try.

const maxSettingNames = 1024

var (
	customSetting = regexp.MustCompile(`\b[A-Za-z_][\w$]*(?:\.[A-Za-z_][\w$]*)+`)
	plainWord     = regexp.MustCompile(`[A-Za-z_][\w$]*`)
)

// noteComputedNames has the store note the names that the statement's own calls of set_config compute.
func noteComputedNames(tree *pg.Node) (bool, error) {
	for _, call := range analyze.Find[*pg.FuncCall](tree) {
		if _, name := analyze.SplitName(call.Funcname); name == "set_config" && len(call.Args) > 0 && call.Args[0].GetAConst() == nil {
			call.Args[0] = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("cleave"), pg.MakeStrNode("note_setting")}, []*pg.Node{call.Args[0]}, 0)
		}
	}
	return true, nil
}

// settingNames returns the custom settings that a statement may have changed.
func (s *session) settingNames(r *request) []string {
	texts := append([]string{r.SQL}, r.Settings...)
	for _, param := range r.query.Params {
		if len(param) < 128 {
			texts = append(texts, string(param))
		}
	}
	text := strings.Join(texts, " ")
	names := customSetting.FindAllString(text, -1)
	if !r.State.HidesSetting {
		return names
	}
	s.triedNames = s.lastSettingName.Load() + 1
	for _, name := range s.view.Catalog.Settings {
		if !strings.HasSuffix(name, ".") {
			names = append(names, name)
			continue
		}
		for _, word := range plainWord.FindAllString(text, maxSettingNames) {
			names = append(names, name+word)
		}
	}
	return append(names, s.readSettings.Keys()...)
}

func (p *part) noteSettings(names ...string) {
	for _, name := range names {
		if name = strings.ToLower(name); !isPrivateSetting(name) && !slices.Contains(p.settings.names, name) {
			p.settings.names = append(p.settings.names, name)
		}
	}
}

// refuseMissedSettings comes before a statement that reads custom settings.
func (s *session) refuseMissedSettings(r *request) error {
	for _, name := range r.State.ReadsSettings {
		number, known := s.readSettings.Get(name)
		if !known {
			number = s.lastSettingName.Add(1)
			s.readSettings.Add(name, number)
		}
		if s.triedNames == 0 || number < s.triedNames || s.follows(name) {
			continue
		}
		e := sqlstate.Errorf(sqlstate.Unsupported, "a function may have set %s under a computed name, which the router did not follow", name)
		e.Hint = "It follows this setting from now on. Call the function again."
		return e
	}
	return nil
}

func (s *session) follows(name string) bool {
	_, kept := s.settings.Values()[name]
	return kept || isPrivateSetting(name) || name == barrierSetting || slices.Contains(s.view.Catalog.Settings, name) ||
		slices.ContainsFunc(s.tx.parts, func(p *part) bool { return slices.Contains(p.settings.names, name) })
}
