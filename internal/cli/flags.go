package cli

import (
	"errors"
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

// strictValue refuses the values that pflag or a command would ignore: an earlier one of a repeated
// flag that holds only one, and an empty one, which an unset shell variable gives.
type strictValue struct {
	pflag.Value
	isList, isSet bool
}

func (value *strictValue) Set(text string) error {
	if text == "" {
		return errors.New("the value is empty")
	}
	previous := value.String()
	if err := value.Value.Set(text); err != nil {
		return err
	}
	if value.isSet && !value.isList && value.String() != previous {
		return errors.New("the flag already has another value, expected one: run the command once for each")
	}
	value.isSet = true
	return nil
}

// installFlagParsers makes every flag of command and its subcommands a [strictValue], and has package literal parse integers and durations.
func installFlagParsers(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		_, isList := flag.Value.(pflag.SliceValue)
		switch valueType := flag.Value.Type(); {
		case strings.HasPrefix(valueType, "uint"):
			flag.Value = normalizedValue{flag.Value, normalizeUnsigned}
		case strings.HasPrefix(valueType, "int"):
			flag.Value = normalizedValue{flag.Value, normalizeSigned}
		case strings.HasPrefix(valueType, "duration"):
			flag.Value = normalizedValue{flag.Value, normalizeDuration}
		}
		flag.Value = &strictValue{Value: flag.Value, isList: isList}
		// pflag omits these zero defaults from the help text only for its own types.
		if flag.DefValue == "0s" || flag.DefValue == "[]" {
			flag.DefValue = ""
		}
	})
	for _, subcommand := range command.Commands() {
		installFlagParsers(subcommand)
	}
}
