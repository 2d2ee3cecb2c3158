# Draws scaling.svg from the table "Healthy cluster on one host" of performance.md: gnuplot scaling.gnuplot
$figures << END
# members, p50 ms, p99 ms, CPU ms
4 13 18 7.6
31 22 29 7.6
100 30 38 5.3
300 58 75 5.0
1000 175 216 5.1
END
set terminal svg size 900,340 font "sans-serif,13" background "white"
set output "scaling.svg"
set multiplot layout 1,2
set logscale x
set xrange [3:1300]
set xtics (4, 31, 100, 300, 1000) nomirror
unset mxtics
set xlabel "Members on one 32-vCPU host"
set grid
set key top left
set title "Wait, ms"
set logscale y
set yrange [10:500]
set ytics (10, 20, 50, 100, 200, 500)
plot $figures using 1:3 with linespoints pointtype 7 linewidth 2 title "p99", $figures using 1:2 with linespoints pointtype 5 linewidth 2 title "p50"
set title "CPU per member per slot, ms"
unset logscale y
set yrange [0:10]
set ytics 0, 2
plot $figures using 1:4 with linespoints pointtype 7 linewidth 2 notitle
unset multiplot
