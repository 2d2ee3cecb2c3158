# Draws scaling.svg from the second table of "Scale under attack" in figures-until-24168be.md: gnuplot scaling.gnuplot
$figures << END
# members; then p50 ms, p99 ms, mean CPU % and highest CPU %, healthy and under attack
100 107 130 5.1 13.5 162 197 8.4 26.5
300 139 162 3.3 22.2 192 250 6.0 46.1
600 160 186 3.0 25.0 284 1712 7.7 29.6
1000 200 254 3.1 35.5 4566 11990 7.5 26.7
END
$spread << END
# under attack on 197 machines
1000 722 3380 9.0 40.2
END
set terminal svg size 900,400 font "sans-serif,13" background "white"
set output "scaling.svg"
set multiplot layout 1,2
set xrange [50:1050]
set xtics (100, 300, 600, 1000) nomirror
set xlabel "Members, on 60 machines in three regions"
set grid
set key top left Left reverse
set style line 1 linecolor "#0072b2" pointtype 7 linewidth 2
set style line 2 linecolor "#0072b2" pointtype 6 linewidth 2 dashtype 2
set style line 3 linecolor "#d55e00" pointtype 5 linewidth 2
set style line 4 linecolor "#d55e00" pointtype 4 linewidth 2 dashtype 2
set style data linespoints
set title "Wait, ms"
set logscale y
set yrange [80:20000]
set ytics (100, 200, 500, 1000, 2000, 5000, 10000)
plot $figures using 1:7 linestyle 3 title "under attack, p99", "" using 1:6 linestyle 4 title "under attack, p50", \
  "" using 1:3 linestyle 1 title "healthy, p99", "" using 1:2 linestyle 2 title "healthy, p50", \
  $spread using 1:3 with points linecolor "black" pointtype 9 title "attack on 197 machines", "" using 1:2 with points linecolor "black" pointtype 8 notitle
set title "CPU of an honest node, % of a core"
unset logscale y
set yrange [0:75]
set ytics 0, 10, 50
plot $figures using 1:9 linestyle 3 title "under attack, busiest", "" using 1:8 linestyle 4 title "under attack, mean", \
  "" using 1:5 linestyle 1 title "healthy, busiest", "" using 1:4 linestyle 2 title "healthy, mean", \
  $spread using 1:5 with points linecolor "black" pointtype 9 title "attack on 197 machines", "" using 1:4 with points linecolor "black" pointtype 8 notitle
unset multiplot
