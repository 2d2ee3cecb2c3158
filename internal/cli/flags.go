package cli

import (
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"laketon.example/laketon/internal/literal"
)

// normalizedValue passes a flag's text to pflag in canonical form. By itself, pflag reads 0100 as octal.
type normalizedValue struct {
	pflag.Value
	normalizeText func(string) (string, error)
}

func (value normalizedValue) Set(text string) (err error) {
	elements := []string{text}
	if strings.HasSuffix(value.Type(), "Slice") {
		elements = strings.Split(text, ",")
	}
	for index, element := range elements {
		if elements[index], err = value.normalizeText(element); err != nil {
			return err
		}
	}
	return value.Value.Set(strings.Join(elements, ","))
}

func normalizeUnsigned(text string) (string, error) {
	number, err := literal.ParseUint(text)
	return strconv.FormatUint(number, 10), err
}

// normalizeSigned leaves it to the command to refuse a negative value and to state its range.
func normalizeSigned(text string) (string, error) {
	if magnitude, isNegative := strings.CutPrefix(text, "-"); isNegative {
		normalized, err := normalizeUnsigned(magnitude)
		return "-" + normalized, err
	}
	return normalizeUnsigned(text)
}

func normalizeDuration(text string) (string, error) {
	duration, err := literal.ParseDuration(text)
	return duration.String(), err
}

// installLiteralParsers makes package literal parse every integer and duration flag of command and its subcommands.
func installLiteralParsers(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch valueType := flag.Value.Type(); {
		case strings.HasPrefix(valueType, "uint"):
			flag.Value = normalizedValue{flag.Value, normalizeUnsigned}
		case strings.HasPrefix(valueType, "int"):
			flag.Value = normalizedValue{flag.Value, normalizeSigned}
		case strings.HasPrefix(valueType, "duration"):
			flag.Value = normalizedValue{flag.Value, normalizeDuration}
		default:
			return
		}
		// pflag omits these zero defaults from the help text only for its own types.
		if flag.DefValue == "0s" || flag.DefValue == "[]" {
			flag.DefValue = ""
		}
	})
	for _, subcommand := range command.Commands() {
		installLiteralParsers(subcommand)
	}
}
