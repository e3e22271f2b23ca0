package catalog

import (
	"regexp"
	"slices"
	"strings"
)

var (
	usesSettings  = regexp.MustCompile(`(?i)current_setting|set_config|\b(show|set)\s+((local|session)\s+)?\w+\.`)
	readsSetting  = regexp.MustCompile(`:funcid (207[78]|3294) `) // its constant start makes it far quicker than the above
	settingName   = regexp.MustCompile(`(?i)(?:'|\b(?:show|set|local|session)\s+)((?:[a-z_]\w*\.)+\w*)`)
	constantBytes = regexp.MustCompile(`:constvalue \d+ \[ (?:-?\d+ ){4}((?:\d+ ){3,127})\]`)
)

// settingsIn returns the names of custom settings in a function's source or a stored tree, and some that only look so.
func settingsIn(text string, uses *regexp.Regexp) (names []string) {
	if !uses.MatchString(text) {
		return nil
	}
	for _, constant := range constantsIn(text) {
		text += " '" + constant
	}
	for _, match := range settingName.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ToLower(match[1]))
	}
	return names
}

// constantsIn returns a stored tree's short strings.
func constantsIn(tree string) (all []string) {
	for _, constant := range constantBytes.FindAllStringSubmatch(tree, -1) {
		var value []byte
		for word := range strings.FieldsSeq(constant[1]) {
			value = append(value, byte(number(word)))
		}
		all = append(all, string(value))
	}
	return all
}

// FollowsRole says whether SET ROLE changes a setting. SECURITY DEFINER does not.
func FollowsRole(setting string) bool {
	return strings.EqualFold(setting, "role") || strings.EqualFold(setting, "is_superuser")
}

// asksRole says whether a stored tree may read such a setting.
func asksRole(tree string) bool {
	return readsSetting.MatchString(tree) && slices.ContainsFunc(constantsIn(tree), FollowsRole)
}

func (l linker) noteSettings(names []string) {
	for _, name := range names {
		if !slices.Contains(l.Settings, name) {
			l.Settings = append(l.Settings, name)
		}
	}
}

// AnySetting stands for RESET ALL, and for a name that is computed.
const AnySetting = "all"

var resetting = regexp.MustCompile(`(?i)\breset\s+(session\s+authorization|time\s+zone|[\w."]+|['%$])` +
	`|\bset\s+(?:(?:local|session)\s+)??(session\s+authorization|time\s+zone|[\w."%]+)(?:\s+to|\s*=)?\s*(?:default|local\s*(?:;|'|$))` +
	`|set_config\s*\(\s*(?:'+([\w.]+)'+|[^,]*)\s*,\s*null\b`)

// ResetsIn returns the settings that a text of code may give their start-up values, and some words that only look so.
func ResetsIn(text string) (names []string) {
	if lower := strings.ToLower(text); !strings.Contains(lower, "reset") && !strings.Contains(lower, "set_config") &&
		!strings.Contains(lower, "default") && !strings.Contains(lower, "zone") {
		return nil
	}
	for _, match := range resetting.FindAllStringSubmatch(text, -1) {
		names = append(names, SettingNamed(match[1]+match[2]+match[3]))
	}
	return names
}

// SettingNamed takes the words that follow SET or RESET, perhaps in a piece of dynamic SQL.
func SettingNamed(words string) string {
	switch name := strings.Join(strings.Fields(strings.ToLower(strings.ReplaceAll(words, `"`, ""))), "_"); {
	case name == "time_zone":
		return "timezone"
	case name == "authorization":
		return "session_authorization"
	case name == "" || strings.ContainsAny(name, "'%$") || strings.HasSuffix(name, "."):
		return AnySetting
	default:
		return name
	}
}
