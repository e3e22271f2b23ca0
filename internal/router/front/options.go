package front

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
)

var (
	optionWord = regexp.MustCompile(`(?s)(?:\\.|[^\\\s])+`)
	escaped    = regexp.MustCompile(`(?s)\\(.)`)
	isOff      = regexp.MustCompile(`(?i)^(f(a(l(se?)?)?)?|no?|off?|0)$`)
)

// switches has what each switch in a client's options sets, as name=value. The argument of one that takes an argument follows that text.
// A store judges the settings. Those with no text mean nothing to a client's session.
var switches = map[byte]struct {
	sets     string
	argument bool
}{
	'c': {"", true}, '-': {"", true}, 'e': {"datestyle=euro", false}, 'S': {"work_mem=", true}, 'W': {"post_auth_delay=", true},
	'O': {"allow_system_table_mods=on", false}, 'P': {"ignore_system_indexes=on", false}, 's': {"log_statement_stats=on", false},
	'd': {"log_min_messages=debug", true}, 'f': {"", true}, 't': {"", true},
	'b': {}, 'E': {}, 'j': {}, 'n': {}, 'T': {}, 'C': {"", true}, 'D': {"", true}, 'r': {"", true}, 'v': {"", true},
}

// choices are the switches whose argument, by how it begins, chooses what they set.
var choices = map[string]string{
	"fs": "enable_seqscan=off", "fi": "enable_indexscan=off", "fo": "enable_indexonlyscan=off", "fb": "enable_bitmapscan=off",
	"ft": "enable_tidscan=off", "fn": "enable_nestloop=off", "fm": "enable_mergejoin=off", "fh": "enable_hashjoin=off",
	"tpa": "log_parser_stats=on", "tpl": "log_planner_stats=on", "te": "log_executor_stats=on", "d0": "log_min_messages=notice",
}

// assignments returns what options set, in order, each as name=value.
func assignments(options string) (all []string, _ error) {
	words := optionWord.FindAllString(options, -1)
	next := func() (word string) {
		if len(words) > 0 {
			word, words = escaped.ReplaceAllString(words[0], "$1"), words[1:]
		}
		return word
	}
	for len(words) > 0 {
		word := next()
		if word == "--" && len(words) == 0 {
			break
		}
		invalid := sqlstate.Errorf(sqlstate.SyntaxError, "invalid command-line argument for server process: %s", word)
		letters, ok := strings.CutPrefix(word, "-")
		if !ok || letters == "" {
			return nil, invalid
		}
		for letters != "" {
			letter, argument := letters[0], ""
			known, ok := switches[letter]
			if letters = letters[1:]; known.argument {
				if argument, letters = letters, ""; argument == "" {
					argument = next()
				}
			}
			sets := known.sets + argument
			for choice, chosen := range choices {
				if strings.HasPrefix(string(letter)+argument, choice) {
					sets = chosen
				}
			}
			switch {
			case ok && known.sets == "" && !strings.ContainsRune("c-ft", rune(letter)):
			case !strings.Contains(sets, "="):
				return nil, invalid
			default:
				all = append(all, sets)
			}
		}
	}
	return all, nil
}

// startupSettings returns the settings in a start-up message, those in its "options" included.
func startupSettings(params map[string]string) (map[string]string, error) {
	options, err := assignments(params["options"])
	if err != nil {
		return nil, err
	}
	given := map[string]string{}
	set := func(name, value string) {
		if name == "datestyle" {
			value = mergeDateStyles(given[name], value)
		}
		given[name] = value
	}
	for _, option := range options {
		name, value, _ := strings.Cut(option, "=")
		set(strings.ToLower(strings.ReplaceAll(name, "-", "_")), value)
	}
	for name, value := range params {
		if !slices.Contains([]string{"user", "database", "options", "replication"}, name) {
			set(name, value)
		}
	}
	if slices.ContainsFunc(slices.Collect(maps.Keys(given)), settings.IsPrivateSetting) {
		return nil, state.ErrPrivate
	}
	return given, nil
}

// The two halves of DateStyle: the output's format, and the order of day and month. German sets both.
var dateStyleHalves = []*regexp.Regexp{
	regexp.MustCompile(`(?i)\b(iso|sql|postgres\w*|german)\b`), regexp.MustCompile(`(?i)\b(dmy|mdy|ymd|(non)?euro\w*|us|german)\b`),
}

// mergeDateStyles keeps the half that a later value leaves out, as when a driver asks for ISO after the options have given an order.
func mergeDateStyles(earlier, later string) string {
	for i, half := range dateStyleHalves {
		words := half.FindAllString(earlier, -1)
		if words == nil || half.MatchString(later) {
			continue
		}
		kept := words[len(words)-1]
		if i == 1 && strings.EqualFold(kept, "german") {
			kept = "dmy"
		}
		later += ", " + kept
	}
	return later
}
