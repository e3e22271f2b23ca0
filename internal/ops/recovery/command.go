package recovery

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// harmless are the commands that leave a repository's backups and log as they are, whatever their options.
var harmless = []string{"archive-get", "check", "help", "info", "repo-get", "repo-ls", "restore", "start", "stop", "verify", "version"}

// pgBackRest counts on one lock for a stanza, and each machine has a lock of its own. So these commands run only for the primary, and end with its term.
var exclusive = []string{"annotate", "backup", "expire", "stanza-create", "stanza-upgrade"}

// The options that an exclusive command may have. None names other files than the node's, or leaves some out of a backup.
var (
	switches = regexp.MustCompile(`^(dry-run|no-resume|checksum-page|(no-)?(archive-copy|delta|expire-auto|log-timestamp|start-fast|repo\d+-(block|bundle|hardlink)))$`)
	settings = regexp.MustCompile(`^(annotation|output|repo|set|stanza|type|buffer-size|process-max|compress-(type|level|level-network)|(archive|db|io|protocol)-timeout|` +
		`log-(path|level-(console|file|stderr))|repo\d+-bundle-(limit|size))$|` + retention.String())
	retention = regexp.MustCompile(`^repo\d+-retention-(archive|archive-type|diff|full|full-type|history)$`)
)

// A command is a person's, for pgBackRest. It has no name if it is harmless.
type command struct {
	name    string
	options []option
}

type option struct{ name, value string }

// parseCommand refuses what it does not know. A value may be a word of its own, so the first word that is no option's
// must be the command, unless the options are known.
func parseCommand(args []string) (c command, _ error) {
	first := slices.IndexFunc(args, func(arg string) bool { return !strings.HasPrefix(arg, "--") || !strings.Contains(arg, "=") })
	if first >= 0 && slices.Contains(harmless, args[first]) {
		return c, nil
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	for _, arg := range args {
		name, _, _ := strings.Cut(strings.TrimPrefix(arg, "--"), "=")
		add := func(value string) error { c.options = append(c.options, option{name, value}); return nil }
		switch {
		case !strings.HasPrefix(arg, "--") || flags.Lookup(name) != nil && settings.MatchString(name):
		case switches.MatchString(name) && arg == "--"+name:
			if flags.Lookup(name) == nil {
				flags.BoolFunc(name, "", add)
			}
		case settings.MatchString(name):
			flags.Func(name, "", add)
		default:
			return c, fmt.Errorf("cleave does not know that the option --%s is safe for the node's restore points; leave it out, or put a command that only reads first", name)
		}
	}
	if err := flags.Parse(args); err != nil {
		return c, err
	}
	if c.name = flags.Arg(0); slices.Contains(harmless, c.name) {
		return command{}, nil
	} else if flags.NArg() != 1 || !slices.Contains(exclusive, c.name) {
		return c, fmt.Errorf("that could spoil restore points; give one of %s", strings.Join(slices.Concat(exclusive, harmless), ", "))
	}
	return c, nil
}

// value returns an option's, or "" if it is not given.
func (c command) value(name string) string {
	for _, o := range slices.Backward(c.options) {
		if o.name == name {
			return o.value
		}
	}
	return ""
}

// args spells the options whose names are wanted.
func (c command) args(wanted func(name string) bool) (args []string) {
	for _, o := range c.options {
		switch {
		case !wanted(o.name):
		case switches.MatchString(o.name):
			args = append(args, "--"+o.name)
		default:
			args = append(args, "--"+o.name+"="+o.value)
		}
	}
	return args
}

// but returns the command's words, without some options.
func (c command) but(names ...string) []string {
	return append([]string{c.name}, c.args(func(name string) bool { return !slices.Contains(names, name) })...)
}
