# Written by "pkgswarm apt enable". Usage: perl filter-withdrawals OVERRIDES_PATH STOCK_METHOD_PATH
# Becomes apt's own method. A child process passes apt's messages on, and fails each request for a withdrawn file.
use strict;

my ($overrides_path, $stock_path) = @ARGV;

sub find_withdrawal_reason {
	my ($hash) = @_;
	open(my $file, '<', $overrides_path) or return undef;
	my $overrides = do { local $/; <$file> };
	my ($reason) = $overrides =~ /"$hash":"((?:[^"\\]|\\.)*)"/ or return undef;
	# Control characters and the other escaped code points become spaces.
	$reason =~ s/\\(?:u00([2-7][0-9a-f])|(["\\])|u....|.)/defined $1 ? chr hex $1 : $2 || ' '/ge;
	return $reason;
}

sub forward_message {
	my ($message, $to_stock) = @_;
	my ($uri) = $message =~ /^URI: (.*)$/m;
	my ($hash) = $message =~ /^Expected-SHA256: ([0-9a-f]{64})$/mi;
	my $reason = $hash && find_withdrawal_reason(lc $hash);
	my $output = $to_stock;
	if (defined $reason) {
		my $text = 'pkgswarm: the publisher has withdrawn this file' . (length $reason ? ": $reason" : '');
		# A write of up to PIPE_BUF bytes does not interleave with the method's messages.
		($message, $output) = ("400 URI Failure\nURI: $uri\nMessage: $text\n\n", \*STDOUT);
	}
	substr($message, 0, syswrite($output, $message) || exit(1), '') while length $message;
}

sub filter_requests {
	my ($to_stock) = @_;
	my ($input, $descriptors) = ('', '');
	vec($descriptors, fileno $_, 1) = 1 for \*STDIN, $to_stock;
	while (1) {
		select(my $readable = $descriptors, undef, undef, undef) > 0 or next;
		# apt detects the method's exit only when this process has closed its output too.
		return if vec($readable, fileno $to_stock, 1) || !sysread(STDIN, $input, 65536, length $input);
		while ((my $end_index = index($input, "\n\n")) >= 0) {
			forward_message(substr($input, 0, $end_index + 2, ''), $to_stock);
		}
	}
}

# On Linux, select reports the write end of a pipe as readable once the read end is closed.
if (pipe(my $from_filter, my $to_stock)) {
	my $child_id = fork;
	if ($child_id) {
		open(STDIN, '<&', $from_filter) or die "pkgswarm: redirect the input of $stock_path: $!\n";
	} elsif (defined $child_id) {
		close $from_filter;
		filter_requests($to_stock);
		exit;
	}
}
exec {$stock_path} $stock_path or die "pkgswarm: start $stock_path: $!\n";
